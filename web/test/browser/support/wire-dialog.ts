import { expect } from "vitest";
import type { Tab } from "./tab";

export const dialogOf = (tab: Tab) => tab.page.getByRole("dialog");

/** Ticks these boxes, and sends. If the dialog stays, the failure shows what it says. */
export async function send(tab: Tab, ...confirmations: string[]): Promise<void> {
  for (const label of confirmations) await dialogOf(tab).getByLabel(label).check();
  await dialogOf(tab).getByRole("button", { name: /^Send/ }).click();
  await expect.poll(() => dialogOf(tab).locator(".dialog-actions").allTextContents()).toEqual([]);
  await dialogOf(tab).waitFor({ state: "detached" });
}

/** Presses the button, and the form does not let it through. */
export async function failToSend(tab: Tab): Promise<void> {
  await dialogOf(tab).getByRole("button", { name: /^Send/ }).click();
  expect(await dialogOf(tab).locator("input:invalid").count()).toBeGreaterThan(0);
}

/** The dialog opens only once the story has caught up. */
export async function shownWords(tab: Tab): Promise<string[]> {
  await dialogOf(tab).waitFor();
  return dialogOf(tab).locator(".cm-line").allTextContents();
}

export async function hasMargins(tab: Tab, ...labels: string[]): Promise<void> {
  const shown = () =>
    tab.page
      .locator("[data-take]")
      .evaluateAll((lines) => lines.map((it) => it.getAttribute("data-take")));
  await expect.poll(shown).toEqual(labels);
}

export async function addLine(tab: Tab, words: string): Promise<void> {
  await tab.editor.focus();
  await tab.press("Control+End");
  await tab.press("Enter");
  await tab.type(words);
}
