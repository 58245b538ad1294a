import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, cluster, savedText, story, tokenOf } from "./support/fixtures";
import { changeStoredHeader } from "./support/stored-header";

const REFUSED = "Not saved: a reader may not edit";

/** Ana writes on the train, and comes back to find that she may only read. */
async function demoted() {
  const ana = await arrive("ana");
  await ana.type("The jury is still out.");
  await ana.says("Saved");
  await ana.readyForOffline();
  ana.proxy.cut();
  await ana.select("still out");
  await ana.type("back");
  await ana.page.getByLabel("Headline").fill("Verdict in");
  await ana.says("Offline, 23 edits on this laptop");
  // A link's token is checked with a node. Only that request gets through, and no socket.
  await ana.machine.context.route(/\/api\/me$/, async (route) => {
    const request = route.request();
    const { status } = await fetch(request.url(), { headers: request.headers() });
    await route.fulfill({ status });
  });
  const other = await ana.machine.open(cluster.tokens(["ana"], "--role", "reader")[0]);
  await ana.page.getByText("Read only").waitFor();
  ana.proxy.mend();
  for (const tab of [ana, other]) await tab.says(REFUSED);
  return { ana, other };
}

test("refused edits are kept, and saved once a new token allows them", async () => {
  const { ana } = await demoted();
  await ana.page.reload();
  await ana.says(REFUSED);

  await ana.machine.open(tokenOf("ana"));

  await ana.says("Saved");
  expect(await savedText()).toBe("The jury is back.");
});

test("refused edits can be set aside as a file, and then no tab ever sends them", async () => {
  const { ana, other } = await demoted();

  await ana.button("Set them aside…").click();
  expect(await ana.button("Remove them from this laptop").isDisabled()).toBe(true);
  const file = await ana.download("Download the file");
  await expectNothingFromAxe(ana);
  await ana.button("Remove them from this laptop").click();

  expect(file.split("\n\n")).toEqual([
    `EDITS SET ASIDE from the story ${story}\nThe desk refused them: a reader may not edit.`,
    "Typed in the headline, at the start:\nVerdict in",
    "Typed after “The jury is ”:\nback",
    "Deleted after “The jury is back”:\nstill out",
    "THE STORY, WITH THOSE EDITS",
    "HEADLINE: Verdict in",
    "The jury is back.",
  ]);
  for (const tab of [ana, other]) {
    await tab.says("Saved");
    await tab.shows("The jury is still out.");
  }
  const restored = await ana.machine.open(tokenOf("ana"));
  await restored.type("NEW: ");
  await expect.poll(savedText).toBe("NEW: The jury is still out.");
});

test("a copy of another desk's story is not sent, and the page offers this desk's", async () => {
  const ana = await arrive("ana");
  await ana.type("Real news.");
  await ana.says("Saved");
  await ana.readyForOffline();
  ana.proxy.cut();
  // The copy becomes a rehearsal's, and the browser forgets that it has reached this cluster.
  await ana.page.goto(`${cluster.node(0).url}/`);
  await changeStoredHeader(ana.page, story, { issuer: "another", deskId: "another" }, true);
  await ana.page.goto(`${cluster.node(0).url}/stories/${story}`);
  await ana.shows("Real news.");
  await ana.editor.click();
  await ana.type("A rehearsal.");

  ana.proxy.mend();

  await ana.page.getByText("This copy belongs to another desk.").waitFor();
  await ana.says(/^Not saved/);
  await expectNothingFromAxe(ana);
  await ana.button("Open this desk’s story").click();
  await ana.says("Saved");
  await ana.shows("Real news.");
  expect(await savedText()).toBe("Real news.");
});
