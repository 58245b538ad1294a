import { execFile, execFileSync } from "node:child_process";
import { promisify } from "node:util";
import { expect, test } from "vitest";
import { LAUNCHER } from "./support/cluster";
import { onTheWire } from "./support/feed-client";
import { arrive, cluster, forgive, savedText, story } from "./support/fixtures";
import { changeStoredHeader } from "./support/stored-header";
import { openSignOff } from "./support/two-writers";

const archive = () =>
  execFileSync(LAUNCHER, ["archive", story, "--dir", cluster.dir], { stdio: "pipe" })
    .toString()
    .trim();

test("when a story is archived, its readers go on in the next, and unsent edits stay", async () => {
  const [ana, ben] = await Promise.all([arrive("ana"), arrive("ben", 1)]);
  await ana.type("The jury is out.");
  await ben.shows("The jury is out.");
  ben.proxy.cut();
  await ben.press("Control+End");
  await ben.type(" It is back.");
  await ben.press("ControlOrMeta+Alt+m");
  await ben.type("Check this.\n");

  const next = archive();

  await ana.page.getByText("The story carries on here.").waitFor();
  expect(new URL(ana.page.url()).pathname).toBe(`/stories/${next}`);
  await ana.shows("The jury is out.");
  await ana.type("LISBON: ");
  await expect.poll(() => savedText(next)).toBe("LISBON: The jury is out.");
  await openSignOff(ana);
  await ana.page.getByRole("dialog").getByText("This story replaces an archived one").waitFor();

  ben.proxy.mend();
  await ben.page.getByText("Your latest edits did not reach it.").waitFor();
  await ben.page.reload();
  await ben.says(`Not saved: the story is archived, and carries on as ${next}`);
  await ben.shows("The jury is out. It is back.");
  await ben.button("Set them aside…").click();
  const file = await ben.download("Download the file");
  expect(file).toContain("It is back.");
  expect(file).toContain("Commented on the story:\nCheck this.");
  await ben.button("Remove them from this laptop").click();
  await ben.shows("LISBON: The jury is out.");
});

test("the story list erases this laptop's copy of a story that has been archived", async () => {
  const ana = await arrive("ana");
  await ana.type("The source is Vera.");
  await ana.says("Saved");
  const firstLook = ana.page.waitForResponse(`**/${story}/access`);
  await ana.page.goto(`${cluster.node(0).url}/?view=laptop`);
  await firstLook;
  const row = ana.page.locator(`.stories a[href$="${story}"]`);
  await row.waitFor();

  archive();
  await Promise.all([ana.page.waitForResponse(`**/${story}/access`), ana.page.reload()]);

  await row.waitFor({ state: "detached" });
});

test("a copy from before a restore is not erased because the story has been archived", async () => {
  const ana = await arrive("ana");
  await ana.type("The jury is out.");
  await ana.says("Saved");
  const address = ana.page.url();
  await ana.page.goto(new URL("/ready", address).href);
  // The page may have been left before it had stored the acknowledgement.
  await changeStoredHeader(ana.page, story, { tallies: {}, unsaved: 0, issuer: "the old desk" });
  archive();

  await ana.page.goto(address);

  const notice = ana.page.getByText(/from before the desk was restored|The story carries on here/);
  expect(await notice.textContent()).toContain("from before the desk was restored");
  await ana.shows("The jury is out.");
  await ana.button("Remove this copy").click();
  await ana.page.getByText("The story carries on here.").waitFor();
  // The browser looks for an icon for /ready.
  forgive(/status of 404/);
});

test("somebody who is typing when the story is archived loses no key", async () => {
  const ana = await arrive("ana");
  await ana.type("One. ");
  await ana.says("Saved");
  const archiving = promisify(execFile)(LAUNCHER, ["archive", story, "--dir", cluster.dir]);
  // Press keys that change nothing, so that everything is saved when the archive notice comes.
  const notice = ana.page.getByText(/An operator has archived/);
  while (!(await notice.isVisible())) await ana.page.keyboard.press("End", { delay: 100 });

  await ana.type("Two. Three.", 100);

  await ana.page.getByText("Your latest edits did not reach it.").waitFor();
  await ana.shows("One. Two. Three.");
  expect(await savedText((await archiving).stdout.trim())).toBe("One. ");
});

test("what the old story sent can be corrected and killed from the new one", async () => {
  const ana = await arrive("ana");
  await ana.paste("12 dead in crash\nNOTES");
  await ana.select("12 dead in crash");
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").click();
  await ana.button("Correct").waitFor();
  archive();
  await ana.page.getByText("The story carries on here.").waitFor();
  await ana.select("12");
  await ana.type("14");
  await ana.select("14 dead in crash");
  await ana.button("Wire").click();

  await ana.button("Correct").click();
  await ana.page.getByText("The excerpt cannot be found").waitFor();
  await ana.page.getByLabel("The selection").check();
  await ana.page.getByText("These may not be the words that went out.").waitFor();
  await ana.page.getByLabel("Send these words in its place").check();
  await ana.page.getByLabel("Reason").fill("The toll");
  // Nobody has checked the new story yet.
  await ana.page.getByRole("checkbox", { name: "Send as it reads" }).check();
  await ana.button("Send the correction").click();
  await ana.page.getByText("2 · Correction").waitFor();
  expect(await onTheWire()).toMatchObject([
    { text: "12 dead in crash" },
    { text: "14 dead in crash" },
  ]);
  await ana.button("Kill").click();
  await ana.page.getByLabel("Reason").fill("A hoax");
  await ana.button("Send the kill").click();

  await ana.page.getByRole("heading", { name: "Killed" }).waitFor();
  const sent = await onTheWire();
  expect(sent.map(({ text }) => text)).toEqual(["(gone)", "(gone)", ""]);
  expect(new Set(sent.map(({ uri }) => uri)).size).toBe(1);
});
