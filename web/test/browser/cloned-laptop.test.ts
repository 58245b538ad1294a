import { expect, test } from "vitest";
import { Machine, savedText, tokenOf } from "./support/fixtures";

/**
 * Ana at a machine that draws the same author ids as its clones, as after restoring a VM snapshot.
 */
async function arriveAsClone() {
  const machine = await Machine.start();
  await machine.context.addInitScript(() => {
    const draw = crypto.getRandomValues.bind(crypto);
    let drawn = 0;
    crypto.getRandomValues = (bytes) =>
      bytes instanceof Uint8Array && bytes.length === 8 ? bytes.fill(++drawn) : draw(bytes);
  });
  const tab = await machine.open(tokenOf("ana"));
  await tab.says("Nothing written");
  return Object.assign(tab, { proxy: machine.proxy });
}

test("a cloned browser keeps its words and its caret, and its twin's words are not mixed in", async () => {
  const [twin, clone] = [await arriveAsClone(), await arriveAsClone()];
  await clone.readyForOffline();
  clone.proxy.cut();
  await twin.type("He is guilty as charged.");
  await twin.says("Saved");
  // The same first keys in the same second would be the same steps, and so be saved only once.
  await clone.type("She is free.");
  await clone.press("ArrowLeft", "free.".length);

  clone.proxy.mend();
  await clone.says("Saved");
  await expect.poll(() => clone.text()).toContain("charged");
  await clone.type("now ");
  await clone.says("Saved");

  const text = await savedText();
  expect(text.replace("She is now free.", "")).toBe("He is guilty as charged.");
  await Promise.all([twin.shows(text), clone.shows(text)]);
  await clone.page.reload();
  await clone.shows(text);
});
