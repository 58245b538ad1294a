/** The sign-off's dialog sends what it shows, and names whatever it repeats or changes, whichever button began it. */
import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { onTheWire } from "./support/feed-client";
import { arrive, cluster, story, tokenOf } from "./support/fixtures";
import type { Tab } from "./support/tab";
import { addLine, dialogOf, failToSend, hasMargins, send, shownWords } from "./support/wire-dialog";

const title = (tab: Tab) => tab.page.getByLabel("own title");
const cardOf = (tab: Tab, name: string) => tab.page.locator(".card.signed", { hasText: name });
const press = (tab: Tab, name: string, action: string) =>
  cardOf(tab, name).getByRole("button", { name: action, exact: true }).click();
const says = (tab: Tab, words: string | RegExp) => dialogOf(tab).getByText(words).waitFor();
const lastOf = async (kind: string) => (await onTheWire()).findLast((it) => it.kind === kind);

async function begin(text: string, urgency?: string) {
  const ana = await arrive("ana");
  await ana.headline.fill("Polls open");
  if (urgency) await ana.page.getByLabel("Urgency").selectOption(urgency);
  await ana.paste(text);
  await ana.button("Wire").click();
  return ana;
}

async function sendTake(tab: Tab, number: number, ...confirmations: string[]): Promise<void> {
  await tab.button("New take…").click();
  await send(tab, ...confirmations);
  await cardOf(tab, `Take ${number}`).waitFor();
}

async function sendWhole(tab: Tab): Promise<void> {
  await tab.button("Sign off…").click();
  await send(tab);
  await tab.button("Update…").waitFor();
}

async function kill(tab: Tab, name: string): Promise<void> {
  await press(tab, name, "Kill");
  await tab.page.getByLabel("Reason").fill("It is wrong");
  for (const only of await tab.page.getByLabel("Only this one").all()) await only.check();
  await send(tab);
  await cardOf(tab, name).getByRole("heading", { name: "Killed" }).waitFor();
}

/** The kill is not the latest sign-off. */
async function withTakeOneKilled() {
  const ana = await begin("The mayor has been arrested.");
  await sendTake(ana, 1);
  await kill(ana, "Take 1");
  await addLine(ana, "Voting goes on.");
  await sendTake(ana, 2, "Send it as a new item");
  return ana;
}

test.each(["Make it 3 · Urgent", "Remove them"])("a typed title survives %s", async (action) => {
  const ana = await begin("Ten died.", "1");
  await ana.button("New take…").click();
  await title(ana).fill("Ten dead");
  await send(ana);
  await ana.caretAfter("died");
  await ana.paste(action === "Remove them" ? "\u200b, then two" : ", then two");
  await press(ana, "Take 1", "Update");
  await title(ana).fill("Twelve dead");
  await ana.page.getByLabel("What is new").fill("The toll");

  await ana.button(action).click();

  await dialogOf(ana).locator("dd.headline").waitFor();
  expect(await dialogOf(ana).locator("dd.headline").textContent()).toBe("Twelve dead");
  await send(ana, "Change the headline", ...(action === "Remove them" ? ["as a flash"] : []));
  expect(await lastOf("update")).toMatchObject({
    reason: "The toll",
    fields: { headline: "Twelve dead" },
  });
});

test("a typed title survives the turn from lifting a hold to a correction", async () => {
  const ana = await begin("Ten died.");
  await sendTake(ana, 1);
  await ana.button("Hold").click();
  await ana.page.getByLabel("Reason").fill("Checking");
  await send(ana);
  await ana.button("Release").click();
  await title(ana).fill("Twelve dead");
  for (const box of await dialogOf(ana).getByRole("checkbox").all()) await box.check();
  await ana.button("Send to the wire").click();

  await ana.button("Send a correction instead…").click();

  await ana.button("Send the correction").waitFor();
  expect(await title(ana).inputValue()).toBe("Twelve dead");
});

test("a separate item of the whole story names the killed take and the live one", async () => {
  const ana = await withTakeOneKilled();

  await ana.button("Separate item…").click();

  await says(ana, "Some of these words were killed, in take 1.");
  await says(ana, "Some of these words are in take 2 already.");
  await expectNothingFromAxe(ana);
  await failToSend(ana);
});

test.each(["Update", "Correct"])("%s of a later take names an earlier kill", async (action) => {
  const ana = await withTakeOneKilled();
  await press(ana, "Take 2", action);
  await shownWords(ana);
  expect(await dialogOf(ana).getByRole("checkbox").count()).toBe(0);

  await ana.page.getByLabel("The whole story").check();

  await says(ana, "Some of these words were killed, in take 1.");
});

test("killed words are named though they were typed again", async () => {
  const ana = await withTakeOneKilled();
  await ana.select("The mayor has been arrested.");
  await ana.press("Delete");
  await addLine(ana, "Police came. The mayor has been arrested.");

  await ana.button("New take…").click();

  await says(ana, "Some of these words were killed, in take 1.");
  await failToSend(ana);
});

test("a sentence of a killed take's first version is named by a tab that never had it", async () => {
  const ana = await begin("He took 500 euros.");
  await sendTake(ana, 1);
  await ana.select("500");
  await ana.type("900");
  await press(ana, "Take 1", "Update");
  await send(ana);
  await ana.page.getByText("2 · Update").waitFor();
  await kill(ana, "Take 1");
  const ben = await arrive("ben", 1);
  await ben.button("Wire").click();
  await cardOf(ben, "Take 1").waitFor();
  await addLine(ben, "He took 500 euros.");

  await ben.button("New take…").click();

  await says(ben, "Some of these words were killed, in take 1.");
});

test("the words of a killed whole story are named, though they were changed and moved", async () => {
  const ana = await begin("Twelve have died.");
  await sendWhole(ana);
  await kill(ana, "Polls open");
  await addLine(ana, "Voting goes on.");
  await sendTake(ana, 1, "Send it as a new item");
  await ana.select("Twelve");
  await ana.type("Ten");
  for (const key of ["Control+Home", "Shift+End", "Control+x", "Control+End", "Enter", "Control+v"])
    await ana.press(key);
  await ana.select("have died.");

  await ana.button("New take…").click();

  await ana.page.getByLabel("The selection").check();
  await says(ana, /Some of these words were killed, in “Polls open”/);
});

test("a killed flash is named when its headline would go again", async () => {
  const ana = await begin("Voting goes on.");
  await ana.button("Sign off…").click();
  await ana.page.getByLabel("The headline alone").check();
  await send(ana);
  await kill(ana, "Polls open");

  await ana.button("New take…").click();

  await says(ana, /Some of these words were killed, in “Polls open”/);
  await title(ana).fill("Voting");
  await send(ana, "Send it as a new item");
});

test("a killed flash is named when its words would go in the body, and a killed sentence as a title", async () => {
  const ana = await withTakeOneKilled();
  await ana.button("Separate item…").click();
  await ana.page.getByLabel("The headline alone").check();
  await send(ana, "Send them again");
  await kill(ana, "The headline alone");
  await ana.headline.fill("Counting");
  await addLine(ana, "Polls open.");

  await ana.button("New take…").click();

  await says(ana, /Some of these words were killed, in “Polls open”/);
  await ana.press("Escape");
  await press(ana, "Take 2", "Update");
  await title(ana).fill("The mayor has been arrested");
  await says(ana, "Some of these words were killed, in take 1.");
});

test("words that a colleague kills while the dialog is open are not sent", async () => {
  const [ana, ben] = await Promise.all([begin("The mayor has been arrested."), arrive("ben", 1)]);
  await sendTake(ana, 1);
  await addLine(ana, "Voting goes on.");
  await sendTake(ana, 2);
  await press(ana, "Take 2", "Update");
  await ana.page.getByLabel("The whole story").check();
  for (const box of await dialogOf(ana).getByRole("checkbox").all()) await box.check();
  await ben.button("Wire").click();
  await kill(ben, "Take 1");

  await ana.button("Send the update").click();

  await says(ana, /Meanwhile ben has sent version 2 \(killed\).*Nothing was sent/);
});

test("a take keeps its headline when the story's has changed, and another must be confirmed", async () => {
  const ana = await begin("Voting began at eight.");
  await sendTake(ana, 1);
  await ana.headline.fill("Smith wins");

  await ana.button("Correct").click();
  await ana.page.getByLabel("Reason").fill("The time");
  await failToSend(ana);
  await send(ana, "Keep the take’s headline");

  expect((await lastOf("correction"))?.fields.headline).toBe("Polls open");
  await ana.page.getByText("2 · Correction").waitFor();
  await ana.button("Update").click();
  await title(ana).fill("");
  await says(ana, /from “Polls open” to “Smith wins”/);
  await failToSend(ana);
  await send(ana, "Change the headline");
  expect((await lastOf("update"))?.fields.headline).toBe("Smith wins");
});

test("a correction that changes the headline or the urgency must be confirmed", async () => {
  const ana = await begin("Voting began at eight.", "4");
  await sendWhole(ana);
  await ana.headline.fill("Smith wins");
  await ana.page.getByLabel("Urgency").selectOption("1");

  await ana.button("Correct").click();

  await ana.page.getByLabel("Reason").fill("The time");
  await ana.page.getByLabel("Change the headline").check();
  await failToSend(ana);
  await send(ana, "Change the urgency");
});

test("a take after a flash asks about its urgency", async () => {
  const ana = await begin("Smith has won.", "1");
  await sendWhole(ana);
  await addLine(ana, "He spoke at nine.");

  await ana.button("New take…").click();

  await says(ana, "This would go out as a flash again.");
  await failToSend(ana);
  await ana.button("Make it 3 · Urgent").click();
  await dialogOf(ana).locator("dd").getByText("3 · Urgent").waitFor();
  await send(ana);
  expect((await onTheWire()).find(({ fields }) => fields.take)?.fields.urgency).toBe("3");
});

test("what is new after the whole story went out leaves out that story, and its changed figures", async () => {
  const ana = await begin("Smith has won.\nHis lead is 12");
  await sendWhole(ana);
  await ana.editor.focus();
  await ana.press("Control+End");
  await ana.type("0");
  await addLine(ana, "He spoke at nine.");

  await ana.button("New take…").click();

  expect(await shownWords(ana)).toEqual(["He spoke at nine."]);
  await send(ana);
});

test("a whole story with too many writers to record its version is known by its sentences", async () => {
  const url = `${cluster.node(0).url}/api/stories/${story}/text`;
  let tag: Record<string, string> = {};
  let body = "Smith has won the seat.";
  const writers = Array.from({ length: 16 }, (_, index) => `${"w".repeat(120)}${index}`);
  for (const [line, token] of cluster.tokens(writers, "--role", "reporter").entries()) {
    body += `\nWard ${line} has declared.`;
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "text/plain" };
    const answer = await fetch(url, { method: "PUT", headers: { ...headers, ...tag }, body });
    tag = { "If-Match": String(answer.headers.get("ETag")) };
  }
  const ana = await arrive("ana");
  await ana.button("Wire").click();
  await sendWhole(ana);
  const listing = await fetch(url.replace(/text$/, "sign-offs"), {
    headers: { Authorization: `Bearer ${tokenOf("ana")}` },
  });
  expect((await listing.json()).signOffs[0].words.version).toMatch(/^sha256:/);
  expect(await lastOf("release")).toMatchObject({ text: body });
  await addLine(ana, "He spoke at nine.");

  await ana.button("New take…").click();

  await says(ana, /Some of these words are in .* already/);
  await ana.press("Escape");
  await ana.select("He spoke at nine.");
  await sendTake(ana, 1);
});

test("paragraphs that are typed where the last take was deleted are new", async () => {
  const ana = await begin("One.");
  await sendTake(ana, 1);
  await addLine(ana, "Two.");
  await sendTake(ana, 2);
  await ana.editor.focus();
  await ana.press("Control+End");
  await ana.press("Backspace", 5);

  await ana.type("\nThree.\nFour.");

  await hasMargins(ana, "Take 1, sent; Take 2, deleted since sent");
  await ana.button("New take…").click();
  expect(await shownWords(ana)).toEqual(["Three.", "Four."]);
});

test("entries above and between the takes are offered, and never chosen for the editor", async () => {
  const ana = await begin("One.");
  await sendTake(ana, 1);
  await addLine(ana, "Two.");
  await sendTake(ana, 2);
  await ana.caretAfter("One.");
  await ana.type("\nBetween.");
  await ana.press("Control+Home");
  await ana.type("Above.\n");

  await ana.button("New take…").click();

  expect(await shownWords(ana)).toEqual([""]);
  await ana.page.getByLabel("Unsent, before take 2").check();
  expect(await shownWords(ana)).toEqual(["Between."]);
  await send(ana);
  await cardOf(ana, "Take 3").waitFor();
  await addLine(ana, "Last.");
  await ana.button("New take…").click();
  expect(await shownWords(ana)).toEqual(["Last."]);
  await ana.page.getByLabel("Unsent, before take 1").check();
  expect(await shownWords(ana)).toEqual(["Above."]);
});

test("the top button names its take, and embargoed takes are offered in their order", async () => {
  const ana = await begin("One.");
  const embargo = ana.page.locator("input[name=embargo]");
  await embargo.fill("2099-01-06T09:30");
  await sendTake(ana, 1);
  await addLine(ana, "Two.");
  await sendTake(ana, 2);

  await embargo.fill("");
  await ana.button("Release it…").click();

  expect(await shownWords(ana)).toEqual(["One."]);
  await send(ana);
  await ana.button("Update take 1…").waitFor();
});
