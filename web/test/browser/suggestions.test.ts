import type { Route } from "playwright-core";
import { expect, test } from "vitest";
import { expectNothingFromAxe } from "./support/accessibility";
import { arrive, forgive, savedText } from "./support/fixtures";
import type { Tab } from "./support/tab";

const DRAFT = "12 people died. He is guilty, police say.";

async function showsSuggested(tab: Tab, struck: string[], added: string[]): Promise<void> {
  const drawn = () =>
    Promise.all(["del", "ins"].map((tag) => tab.editor.locator(tag).allTextContents()));
  await expect.poll(drawn).toEqual([struck, added]);
}

async function desk() {
  const [ana, dev] = await Promise.all([arrive("ana"), arrive("dev", 1)]);
  await ana.paste(DRAFT);
  await dev.shows(DRAFT);
  await dev.button("Suggest").click();
  return { ana, dev };
}

/** Presses Accept. Returns what takes the request to its node, and the answer back to the page. */
async function startToAccept(tab: Tab): Promise<() => Promise<{ changed?: boolean }>> {
  await tab.button(/^Comments/).click();
  const held: Route[] = [];
  await tab.page.route("**/acceptances", (route) => void held.push(route));
  await tab.button("Accept").click();
  await expect.poll(() => held.length).toBeGreaterThan(0);
  const route = held[0] as Route;
  const request = route.request();
  const headers = { Authorization: request.headers().authorization ?? "" };
  return async function release() {
    const answer = await fetch(request.url(), {
      method: "POST",
      headers,
      body: request.postData(),
    });
    if (answer.status === 503) return release();
    const json = await answer.json();
    await route.fulfill({ status: answer.status, json });
    return json;
  };
}

test("suggestions made offline stay out of the text until one is accepted, and History names both people", async () => {
  const { ana, dev } = await desk();
  dev.proxy.cut();
  await dev.select("12");
  await dev.type("14");
  await dev.press("Backspace");
  await dev.type("3");
  await dev.caretAfter("He is ");
  await dev.type("no");
  await dev.button(/^Comments.*2/).waitFor();
  await dev.type("t ");
  await dev.caretAfter("say");
  await dev.press("Backspace", 4);
  await dev.press("Home");
  await dev.headline.pressSequentially("X");
  await dev.page.getByText("Only words of the body can be suggested.").waitFor();
  dev.proxy.mend();

  for (const tab of [ana, dev]) await showsSuggested(tab, ["12", " say"], ["13", "not "]);
  expect(await savedText()).toBe(DRAFT);
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  await ana.page.getByText("3 open suggestions.").waitFor();
  await ana.page.getByText("dev would change “12” to “13”").waitFor();
  await ana.press("Escape");

  await ana.button(/^Comments/).click();
  await expectNothingFromAxe(ana);
  await ana.button("Accept").nth(1).click();
  await showsSuggested(ana, ["12", " say"], ["13"]);
  await ana.page.getByRole("textbox", { name: "Reply" }).first().fill("Who says?");
  await ana.press("Enter");
  await dev.page.getByText("ana has answered you.").waitFor();
  await ana.button("Reject").first().click();
  await dev.button("Undo my last edit").click();

  for (const tab of [ana, dev]) await tab.shows("12 people died. He is not guilty, police say.");
  await dev.button("History").click();
  await dev.button(/^ana.*accepted dev’s suggestion, added 4$/).waitFor();
});

test("two people who accept at once through two nodes insert the words once, in their style", async () => {
  const { ana, dev } = await desk();
  await ana.select("12");
  await ana.button("Bold").click();
  await dev.editor.locator("strong").waitFor();
  await dev.select("12");
  await dev.paste("13");
  await dev.press("End");
  const releases = await Promise.all([ana, dev].map(startToAccept));

  const answers = await Promise.all(releases.map((release) => release()));

  expect(answers).toContainEqual({ changed: false });
  expect(await savedText()).toBe(DRAFT.replace("12", "13"));
  await expect.poll(() => dev.editor.locator("strong").allTextContents()).toEqual(["13"]);
});

test("a suggestion whose words change, even while it is being accepted, says so and changes nothing", async () => {
  const { ana, dev } = await desk();
  await dev.select("12");
  await dev.paste("13");
  await dev.button("Suggest").click();
  const release = await startToAccept(ana);
  await dev.press("ArrowLeft");
  await dev.type("0");
  await expect.poll(() => savedText()).toContain("120");

  await release();

  await ana.page.getByText("Those words have changed since this was suggested.").waitFor();
  await ana.page.getByText("so this cannot be accepted").waitFor();
  expect(await savedText()).toBe(DRAFT.replace("12", "120"));
  forgive(/status of 409/);
});

test("an input method's letters become a suggestion too", async () => {
  const { ana, dev } = await desk();
  await dev.select("police");
  await dev.compose("k", "けい");
  await dev.page.keyboard.insertText("警察");

  await showsSuggested(ana, ["police"], ["警察"]);
  await dev.shows(DRAFT.replace("police", "police警察"));
  expect(await savedText()).toBe(DRAFT);
});
