import { execFileSync } from "node:child_process";
import { expect, test } from "vitest";
import { Machine as ScriptedMachine } from "../laptop/support/machine";
import { expectNothingFromAxe } from "./support/accessibility";
import { LAUNCHER } from "./support/cluster";
import { onTheWire } from "./support/feed-client";
import { arrive, cluster, savedText, story, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";

const DRAFT = "At least 12 people died. The minister said he would resign.";

const cardsOf = ({ page }: Tab) => page.getByRole("article", { name: /^Comment by/ });
const openPane = (tab: Tab) => tab.button(/^Comments/).click();
const highlighted = ({ editor }: Tab, ...passages: string[]) =>
  expect.poll(() => editor.locator(".commented").allTextContents()).toEqual(passages);

/** Waits until the pane lists these messages, each as "user: text". */
async function lists(tab: Tab, ...messages: string[]): Promise<void> {
  const read = () =>
    cardsOf(tab)
      .locator(".said")
      .evaluateAll((rows) =>
        rows.map((row) =>
          ["strong", "p"].map((it) => row.querySelector(it)?.textContent).join(": "),
        ),
      );
  await expect.poll(read).toEqual(messages);
}

async function comment(tab: Tab, words: string, text: string): Promise<void> {
  await tab.select(words);
  await tab.press("ControlOrMeta+Alt+m");
  await tab.type(text);
  await tab.press("Enter");
}

async function reply(tab: Tab, text: string): Promise<void> {
  await cardsOf(tab).getByRole("textbox", { name: "Reply" }).fill(text);
  await tab.press("Enter");
}

async function twoWithTheDraft() {
  const [ana, dev] = await Promise.all([arrive("ana"), arrive("dev", 1)]);
  await ana.paste(DRAFT);
  await dev.shows(DRAFT);
  return [ana, dev] as const;
}

test("a comment made offline follows its words through a merge, and outlives them", async () => {
  const [ana, dev] = await twoWithTheDraft();
  await ana.readyForOffline();
  ana.proxy.cut();
  await comment(ana, "said he would resign", "Is this on the record?");
  await ana.says("Offline, 1 edit on this laptop");
  await dev.press("ControlOrMeta+Home");
  await dev.type("LISBON 🚆 ");
  await dev.caretAfter("would");
  await dev.type(" not");
  await ana.page.reload();
  await highlighted(ana, "said he would resign");

  ana.proxy.mend();

  for (const tab of [ana, dev]) await highlighted(tab, "said he would not resign");
  await dev.press("ControlOrMeta+Alt+m");
  await lists(dev, "ana: Is this on the record?");
  await cardsOf(dev).getByText("Now reads: said he would not resign").waitFor();
  await Promise.all([ana.cards([]), dev.cards([])]);
  await expectNothingFromAxe(dev);
  await dev.press("Escape");
  await dev.type(" now");
  await highlighted(ana, "said he would not now resign");

  await dev.select("said he would not now resign");
  await dev.press("Delete");
  await openPane(ana);
  await cardsOf(ana).getByText("These words have been deleted or moved.").waitFor();
  await cardsOf(ana).getByRole("button", { name: "said he would resign" }).waitFor();
  await highlighted(ana);
});

test("a comment stays with words that are deleted and brought back, or moved", async () => {
  const [ana, dev] = await twoWithTheDraft();
  await comment(ana, "12", "Source?");
  await comment(ana, "he would resign.", "Quote?");
  await highlighted(dev, "12", "he would resign.");

  await dev.select("12");
  await dev.press("Delete");
  await highlighted(ana, "he would resign.");
  await dev.press("ControlOrMeta+z");
  await dev.select(" The minister said he would resign.");
  for (const key of ["x", "Home", "v"]) await dev.press(`ControlOrMeta+${key}`);

  await highlighted(ana, "he would resign.", "12");
  await lists(ana, "ana: Quote?", "ana: Source?");
});

test("a reply that the resolver had not seen keeps the thread open, and no reply is lost", async () => {
  const [ana, dev] = await twoWithTheDraft();
  const rui = await arrive("rui", 2, { viewport: { width: 360, height: 740 }, hasTouch: true });
  await comment(ana, "12", "Source?");
  await Promise.all([openPane(dev), openPane(rui)]);
  await lists(dev, "ana: Source?");
  dev.proxy.cut();
  await reply(dev, "Police say 14.");
  await reply(ana, "Never mind.");
  await ana.button("Resolve").click();
  await rui.button("Resolved (1)").waitFor();
  await highlighted(rui);

  dev.proxy.mend();

  for (const tab of [ana, dev, rui])
    await lists(tab, "ana: Source?", "dev: Police say 14.", "ana: Never mind.");
  expect(await rui.page.locator("aside").getByRole("textbox").count()).toBe(0);
  expect(await rui.page.evaluate(() => document.documentElement.scrollWidth)).toBe(360);

  await cardsOf(dev).getByRole("textbox").fill("One more th");
  await ana.button("Resolve").click();
  await cardsOf(dev).getByText("Resolved by ana").waitFor();
  await dev.type("ing.");
  await dev.press("Enter");
  await cardsOf(ana).getByText("One more thing.").waitFor();

  await dev.button("Resolve").click();
  await ana.button("Resolved (1)").click();
  await ana.button("Reopen").click();
  await highlighted(rui, "12");
});

test("a comment goes nowhere that the words go", async () => {
  const ana = await arrive("ana");
  await ana.paste(DRAFT);
  await comment(ana, "minister", "SECRET source");
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.page.getByText("1 open comment.").waitFor();
  const dialog = (await ana.page.locator(".to-send, .to-send .cm-line").allTextContents()).join();
  await ana.button("Send to the wire").click();
  await ana.button("Kill").waitFor();

  const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
  const get = async (path: string) =>
    (await fetch(`${cluster.node(1).url}/api/${path}`, { headers })).text();
  const run = (command: string) =>
    execFileSync(LAUNCHER, [command, story, "--dir", cluster.dir], { stdio: "pipe" }).toString();
  const printed = await ana.page.evaluate(() => {
    dispatchEvent(new Event("beforeprint"));
    return document.querySelector(".print-copy")?.textContent;
  });
  const copies = [
    dialog,
    printed,
    await ana.download(),
    JSON.stringify(await onTheWire()),
    await savedText(),
    await get(`stories/${story}/proof`),
    run("cat"),
  ];
  for (const copy of copies) expect(copy).toContain(DRAFT);
  expect(copies.join() + (await get(`stories/${story}/sign-offs`))).not.toContain("SECRET");
  expect(await get("stories?q=SECRET+source")).not.toContain(story);

  run("archive");
  await ana.page.getByText("The story carries on here.").waitFor();
  await openPane(ana);
  await ana.button("Open (0)").waitFor();
});

test("what is typed as a comment never lands in the story", async () => {
  const ana = await arrive("ana");
  await ana.paste(DRAFT);
  await ana.headline.fill("Minister resigns");

  await ana.press("ControlOrMeta+a");
  await ana.press("ControlOrMeta+Alt+m");
  await ana.type("From the headline.\n");
  await ana.press("Escape");
  await ana.select("minister");
  await openPane(ana);
  await ana.type("Check this.\nMy source is Joe.\n");

  await ana.shows("Minister resigns", ana.headline);
  await ana.shows(DRAFT);
  await lists(ana, "ana: From the headline.", "ana: Check this.", "ana: My source is Joe.");
  await highlighted(ana, "minister");
});

test("a flood of hostile comments names its sender, and hides nobody else's", async () => {
  const ana = await arrive("ana");
  await ana.paste(DRAFT);
  await comment(ana, "12", "Source?");
  const dev = await (await new ScriptedMachine(tokenOf("dev"), cluster.node(1).url).tab()).open(
    story,
  );
  await expect.poll(() => dev.story.annotations.length).toBe(1);
  const { author } = dev.story.caretAt(1).left ?? {};
  const id = (step: unknown) => `${author?.nonce}:${step}:ana`;
  const start = { comment: "start", at: 0, text: "<b>junk</b>", user: "ben", quote: "" };
  const junk = [
    ...[null, -1, 1e300, "x", {}, id(-1), id(2 ** 28), id(9e8), id(DRAFT.length)].flatMap((bad) =>
      ["at", "text", "first", "last", "quote"].map((name) => ({
        ...start,
        first: id(40),
        last: id(30),
        [name]: bad,
      })),
    ),
    { ...start, at: Number.MAX_SAFE_INTEGER, text: "\ud800\u202e\n".repeat(600) },
    { comment: "reply", at: 0, text: "to nothing", thread: id(3), seen: 0 },
    ...Array.from({ length: 3_000 }, (_, i) => ({
      ...start,
      first: id(25),
      last: id(26 + (i % 30)),
    })),
  ];
  for (const each of junk) dev.story.annotate(JSON.stringify(each), false);
  dev.story.annotate(`{"comment":${"[".repeat(16_000)}`, false);
  await expect.poll(() => dev.story.unsaved).toBe(0);

  const ben = await arrive("ben", 2);
  await ben.type("NEW: ");
  await openPane(ben);

  await ben.button(/^Open \(3,0\d\d\)/).waitFor();
  await cardsOf(ben).getByText("Source?").waitFor();
  const writers = await cardsOf(ben).locator("strong").allTextContents();
  expect(writers.toSorted()).toEqual(["ana", ...Array(49).fill("dev")]);
  await ana.shows(`NEW: ${DRAFT}`);
});

test("a comment is about the words that are selected now, and not earlier ones", async () => {
  const ana = await arrive("ana");
  await ana.paste(DRAFT);
  await comment(ana, "12 people", "Source?");

  for (const text of ["Too long", "Still too long"]) {
    await ana.headline.fill(text);
    await ana.press("ControlOrMeta+a");
    await ana.page.getByRole("textbox", { name: "Add a comment" }).click();
    await ana.type(`${text}\n`);
    await ana.select("minister");
  }

  await expect
    .poll(() => cardsOf(ana).locator(".quote, .eyebrow").allTextContents())
    .toEqual(["The whole story", "The whole story", "12 people"]);
});

test.each(["resign", "said"])(
  "a comment follows its sentence after its word %s was replaced",
  async (word) => {
    const ana = await arrive("ana");
    await ana.paste(DRAFT);
    await comment(ana, "said he would resign", "Sure?");
    await ana.select(word);
    await ana.type("quit");
    await ana.select("The minister said he would resign.".replace(word, "quit"));

    for (const key of ["x", "Home", "v"]) await ana.press(`ControlOrMeta+${key}`);

    await expect.poll(() => ana.text()).toMatch(/^The minister/);
    await expect
      .poll(async () => (await ana.editor.locator(".commented").allTextContents()).join(""))
      .toContain("he would");
  },
);

test("a sign-off that was opened offline lists a comment that came meanwhile, and stops for it once", async () => {
  const [ana, dev] = await twoWithTheDraft();
  await ana.says("Saved");
  await ana.button(/^Wire/).click();
  await ana.button("Sign off…").click({ trial: true });
  ana.proxy.cut();
  await comment(dev, "12", "Do not send.");
  await dev.says("Saved");
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").waitFor();
  ana.proxy.mend();

  await ana.page.getByRole("dialog").getByText("Do not send.").waitFor();
  await ana.says("Saved");
  await ana.button("Send to the wire").click();
  await ana.page.getByText(/has come since you opened this.*Nothing was sent/).waitFor();
  await ana.button("Send to the wire").press("Enter");
  await ana.page.getByRole("dialog").waitFor({ state: "detached" });
});

test.each(["typed over", "deleted and typed anew"])(
  "a comment on a figure that is %s does not move to a pasted one",
  async (how) => {
    const [ana, dev] = await twoWithTheDraft();
    await comment(ana, "12", "Source?");
    await highlighted(dev, "12");

    await dev.select("12");
    if (how !== "typed over") await dev.press("Delete");
    await dev.type("14");
    await dev.press("ControlOrMeta+End");
    await dev.paste("12");
    await dev.says("Saved");

    const rui = await arrive("rui");
    await openPane(rui);
    await cardsOf(rui).getByText("These words have been deleted or moved.").waitFor();
    await highlighted(rui);
  },
);

test("a comment follows a figure that is cut, though other words are typed before the paste", async () => {
  const [ana, dev] = await twoWithTheDraft();
  await comment(ana, "12", "Source?");
  await highlighted(dev, "12");

  await dev.select("12");
  await dev.press("ControlOrMeta+x");
  await highlighted(ana);
  await dev.press("ControlOrMeta+End");
  await dev.type(" Dead: ");
  await dev.press("ControlOrMeta+v");

  await highlighted(ana, "12");
});

test("a comment on a long paragraph comes back with it from History", async () => {
  const [ana, dev] = await Promise.all([arrive("ana"), arrive("dev", 1)]);
  const long = Array.from(
    { length: 9 },
    (_, n) => `Witness ${n} said that the mayor took it.`,
  ).join(" ");
  await ana.paste(`Lead.\n${long}\nEnd.`);
  await comment(ana, long, "Do not send.");
  await highlighted(dev, long);
  await dev.select(long);
  await dev.press("Delete");
  await ana.shows("Lead.\n\nEnd.");

  await ana.button("History").click();
  await ana.button("Earlier").click();
  await ana.button("Restore this version").click();

  await highlighted(dev, long);
});

test("a deleted figure's comment stays off another that is pasted", async () => {
  const ana = await arrive("ana");
  await ana.paste("Police said 12 died. Ward ");
  await ana.select("12");
  await ana.press("Control+Alt+m");
  await ana.type("Check the toll\n");
  await ana.press("Escape");
  await ana.editor.locator(".commented").waitFor();
  await ana.select("12");
  await ana.press("Backspace");
  await ana.press("Control+End");
  await ana.paste("12");
  await ana.shows("Police said  died. Ward 12");
  // Once a later comment is drawn, so is the first.
  await ana.select("Police");
  await ana.press("Control+Alt+m");
  await ana.type("Which force?\n");
  await ana.page.getByRole("article").getByText("Which force?").waitFor();
  const lit = ana.editor.locator(".commented");
  await expect.poll(() => lit.allTextContents()).toContain("Police");

  expect(await lit.allTextContents(), "lit up").toEqual(["Police"]);
});

test("a comment follows its words through a cut and a paste as plain text", async () => {
  const [ana, dev] = await twoWithTheDraft();
  await comment(dev, "12 people", "Source?");
  await highlighted(ana, "12 people");
  await ana.select("At least 12 people died. ");

  for (const key of ["Control+x", "Control+End", "Enter", "Control+Shift+v"]) await ana.press(key);

  await dev.shows("The minister said he would resign.\nAt least 12 people died. ");
  await highlighted(dev, "12 people");
});
