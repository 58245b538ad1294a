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

test("an admin sees that one node is left, and then that none answers", async () => {
  const [token] = cluster.tokens(["root"], "--role", "admin");
  const machine = await Machine.start();
  const { page } = await machine.visit(`${cluster.node(0).url}/cluster#token=${token}`);
  await page.getByText("3 of 3").waitFor();

  for (const index of [1, 2]) cluster.signal(cluster.node(index), "SIGSTOP");
  try {
    await page.getByText("2 nodes out of reach. 1 node cut off from the other racks.").waitFor();
    await page.getByText("1 of 3").waitFor();
    machine.proxy.cut();
    await page.getByText("No node answers.").waitFor();
    expect(await page.getByText("three copies").count()).toBe(0);
  } finally {
    for (const index of [1, 2]) cluster.signal(cluster.node(index), "SIGCONT");
    await cluster.ready();
  }
});

test("the cluster's page asks other nodes if the one whose address it has is dead", async () => {
  const [token] = cluster.tokens(["root"], "--role", "admin");
  const machine = await Machine.start();
  const tab = await machine.open(token);
  await tab.says("Nothing written");
  await tab.readyForOffline();
  const dead = Number(new URL(cluster.node(0).url).port);
  machine.proxy.route = (port) => (port === dead ? undefined : port);
  machine.proxy.cut();
  machine.proxy.mend();

  await tab.page.goto(`${cluster.node(0).url}/cluster`);

  await tab.page.getByText("3 of 3").waitFor();
});
