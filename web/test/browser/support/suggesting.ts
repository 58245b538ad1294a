import { expect } from "vitest";
import { arrive, cluster, savedText, story, tokenOf } from "./fixtures";
import { type Tab, UP_TO_DATE } from "./tab";

export const DRAFT = "Police said 12 people died on Monday. The mayor is guilty, police say.";

/** Dev has Suggest on, and Ana has the comments open. */
export async function desk(write = (tab: Tab) => tab.paste(DRAFT)) {
  const dev = await arrive("dev", 1);
  await write(dev);
  await dev.says("Saved");
  await dev.button("Suggest").click();
  const ana = await arrive("ana");
  await ana.button(/^Comments/).click();
  return { ana, dev };
}

export function threads(tab: Tab) {
  return tab.page.getByRole("article", { name: /^Suggestion by/ });
}

export async function offers(tab: Tab, ...newWords: string[]): Promise<void> {
  await expect.poll(() => threads(tab).locator("ins").allTextContents()).toEqual(newWords);
}

export async function acceptFirst(tab: Tab): Promise<void> {
  const thread = await threads(tab).first().elementHandle();
  await threads(tab).first().locator(".outcome:not([aria-disabled]) .primary").click();
  await thread?.waitForElementState("hidden");
}

/** By their writer, whose own list is never behind. */
export async function acceptAll(tab: Tab): Promise<void> {
  await tab.says("Saved");
  await tab.button(/^Comments/).click();
  while ((await threads(tab).count()) > 0) await acceptFirst(tab);
}

export async function savedHtml(id = story): Promise<string> {
  const headers = { Authorization: `Bearer ${tokenOf("ana")}` };
  const answer = await fetch(`${cluster.node(2).url}/api/stories/${id}/html`, { headers });
  return (await answer.text()).replaceAll("\n", "");
}

export async function expectSameEitherWay(
  copied: Record<string, string>,
  after: string,
  keys: string[],
) {
  const write = (tab: Tab) => tab.paste(copied);
  const { dev } = await desk(write);
  const direct = await dev.machine.visit(`${cluster.node(1).url}/stories/${story}-direct`);
  await direct.says(UP_TO_DATE);
  await write(direct);
  for (const tab of [direct, dev]) {
    await tab.caretAfter(after);
    for (const key of keys) await tab.press(key);
  }

  await acceptAll(dev);

  await expect.poll(() => savedText(`${story}-direct`)).toBe(await direct.text());
  expect(await savedText(), keys.join()).toBe(await direct.text());
  expect(await savedHtml(), keys.join()).toBe(await savedHtml(`${story}-direct`));
}
