import axe from "axe-core";
import { expect, test } from "vitest";
import { arrive, cluster, expectRefusal, Machine, tokenOf } from "./support/fixtures";

test("somebody who is not an admin is told so, and can sign in as one", async () => {
  const machine = await Machine.start();
  const { page } = await machine.visit(`${cluster.node(0).url}/cluster#token=${tokenOf("ana")}`);
  await page.getByRole("heading", { name: "This page is for admins" }).waitFor();
  expectRefusal(403);

  await page
    .getByLabel("Sign-in link or token")
    .fill(cluster.tokens(["root"], "--role", "admin").join());
  await page.keyboard.press("Enter");

  await page.getByText("Shards with three copies").waitFor();
});

test("an admin sees saves being timed, and a node go and come back", async () => {
  const ana = await arrive("ana");
  await ana.editor.focus();
  await ana.type("Timed");
  await ana.says("Saved");
  const [token] = cluster.tokens(["root"], "--role", "admin");
  const machine = await Machine.start();
  const { page } = await machine.visit(`${cluster.node(0).url}/cluster#token=${token}`);
  const verdict = expect.poll(() => page.getByRole("status").textContent());

  await verdict.toBe("All 1,024 shards have three copies.");
  expect(await page.getByText(/^Build \d+\.\d+\.\d+ \(.+\)\.$/).count()).toBe(3);
  await page.getByText(/^[1-9][\d,]* edits? (since|in the last)/).waitFor();

  cluster.signal(cluster.node(2), "SIGSTOP");
  try {
    await verdict.toBe("1 node out of reach. 1,024 shards short of a copy, and still saving.");
    await page.getByRole("rowheader", { name: /out of reach/ }).waitFor();
    await page.evaluate(axe.source);
    expect((await page.evaluate<axe.AxeResults>("axe.run()")).violations).toEqual([]);
  } finally {
    cluster.signal(cluster.node(2), "SIGCONT");
  }
  await verdict.toBe("All 1,024 shards have three copies.");
});
