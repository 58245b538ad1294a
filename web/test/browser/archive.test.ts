import { execFileSync } from "node:child_process";
import { expect, test } from "vitest";
import { LAUNCHER } from "./support/cluster";
import { arrive, cluster, savedText, story } from "./support/newsroom";

const archive = () =>
  execFileSync(LAUNCHER, ["archive", story, "--dir", cluster.dir], { stdio: "pipe" })
    .toString()
    .trim();

test("when a story is archived, its readers go on in the next, and unsent edits stay", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("The jury is out.");
  await ben.shows("The jury is out.");
  ben.line.cut();
  await ben.press("Control+End");
  await ben.type(" It is back.");

  const next = archive();

  await ana.page.getByText("The story carries on here.").waitFor();
  expect(new URL(ana.page.url()).pathname).toBe(`/stories/${next}`);
  await ana.shows("The jury is out.");
  await ana.type("LISBON: ");
  await expect.poll(() => savedText(next)).toBe("LISBON: The jury is out.");

  ben.line.mend();
  await ben.page.getByText("Your latest edits did not reach it.").waitFor();
  await ben.page.reload();
  await ben.says(`Not saved: the story is archived, and carries on as ${next}`);
  await ben.shows("The jury is out. It is back.");
  await ben.button("Set them aside…").click();
  expect(await ben.download("Download the file")).toContain("It is back.");
  await ben.button("Remove them from this laptop").click();
  await ben.shows("LISBON: The jury is out.");
});
