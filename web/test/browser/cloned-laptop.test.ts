import { expect, test } from "vitest";
import { ON } from "../../src/text";
import { arrive, Machine, savedText, tokenOf } from "./support/fixtures";

/**
 * Ana at a machine that draws the same author ids as its clones, as after restoring a VM snapshot.
 */
async function arriveAsClone(state = "Nothing written") {
  const machine = await Machine.start();
  await machine.context.addInitScript(() => {
    const draw = crypto.getRandomValues.bind(crypto);
    let drawn = 0;
    crypto.getRandomValues = (bytes) =>
      bytes instanceof Uint8Array && bytes.length === 8 ? bytes.fill(++drawn) : draw(bytes);
  });
  const tab = await machine.open(tokenOf("ana"));
  await tab.says(state);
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

test("a cloned browser keeps its unsaved comments, on its own words", async () => {
  const [twin, clone] = [await arriveAsClone(), await arriveAsClone()];
  clone.proxy.cut();
  await twin.paste("He is guilty as charged.");
  await twin.says("Saved");
  await clone.paste("She is free.");
  await clone.select("free");
  await clone.press("ControlOrMeta+Alt+m");
  await clone.type("On bail?\n");
  await clone.page.getByRole("textbox", { name: "Reply" }).fill("Asking.");
  await clone.press("Enter");

  clone.proxy.mend();

  await twin.button("Comments 1").click();
  for (const { page, editor } of [twin, clone]) {
    await expect.poll(() => editor.textContent()).toMatch(/(?=.*free)(?=.*charged)/);
    await expect
      .poll(() => page.locator(".said p").allTextContents())
      .toEqual(["On bail?", "Asking."]);
    expect(await editor.locator(".commented").allTextContents()).toEqual(["free"]);
  }
});

test("a cloned browser whose unsaved check is dropped shows the mark again, and can sign off", async () => {
  const [ben, cleo] = [await arrive("ben"), await arrive("cleo")];
  await ben.paste("He left.");
  await cleo.shows("He left.");
  ben.proxy.cut();
  for (const tab of [ben, cleo]) {
    await tab.caretAfter("left");
    await tab.type(" too");
  }
  ben.proxy.mend();
  for (const tab of [ben, cleo]) await tab.cards(["He left too too."]);
  const [twin, clone] = [await arriveAsClone("Saved"), await arriveAsClone("Saved")];
  clone.proxy.cut();
  await twin.headline.fill("Twin");
  await twin.says("Saved");
  await clone.note.fill("Clone");
  await clone.button(/^Review/).click();
  await clone.button("Checked").click();
  await clone.cards([]);

  clone.proxy.mend();

  await twin.shows("Clone", twin.note);
  await clone.says("Saved");
  await clone.button("Wire").click();
  await clone.button("Sign off…").click();
  await clone.button("Send to the wire").waitFor();
  await twin.cards(await clone.page.locator(".cm-line .clash").allTextContents());
});

/** Ben and a clone that is cut off change one sentence. Then its twin uses the same ids. */
async function changeAtOnce() {
  const ben = await arrive("ben");
  await ben.paste("He said he would go.");
  await ben.says("Saved");
  const [twin, clone] = [await arriveAsClone("Saved"), await arriveAsClone("Saved")];
  clone.proxy.cut();
  await clone.caretAfter("would");
  await clone.type(" not");
  await ben.select("said");
  await ben.paste("denied");
  await twin.shows("He denied he would go.");
  await twin.headline.fill("Twin");
  await ben.shows("Twin", ben.headline);
  return [ben, clone] as const;
}

test("a sentence that a cloned browser and a colleague changed at once stays marked", async () => {
  const [ben, clone] = await changeAtOnce();

  clone.proxy.mend();

  for (const tab of [ben, clone]) await tab.cards(["He denied he would not go."]);
});

test("it stays marked if the colleague's edit arrives before the clone learns of its twin", async () => {
  const [ben, clone] = await changeAtOnce();
  // With no offer to refuse, the node sends only its catch-up, in which the twin's edit comes last.
  const offers = await clone.page.evaluateHandle(() => {
    const OFFERS = [6, 7];
    const { send } = WebSocket.prototype;
    const held: [WebSocket, Uint8Array<ArrayBuffer>][] = [];
    WebSocket.prototype.send = function (message: Uint8Array<ArrayBuffer>) {
      if (OFFERS.includes(message[0] as number)) held.push([this, message]);
      else send.call(this, message);
    };
    return {
      release() {
        WebSocket.prototype.send = send;
        for (const [socket, message] of held)
          if (socket.readyState === WebSocket.OPEN) socket.send(message);
      },
    };
  });

  clone.proxy.mend();
  await clone.shows("He denied he would not go.");
  await offers.evaluate((offers) => offers.release());

  await ben.shows("He denied he would not go.");
  for (const tab of [ben, clone]) await tab.cards(["He denied he would not go."]);
});

test("a cloned browser's edit over words that it had not noticed stays marked", async () => {
  const ben = await arrive("ben");
  await ben.paste("He said he would go.");
  await ben.says("Saved");
  const [twin, clone] = [await arriveAsClone("Saved"), await arriveAsClone("Saved")];
  await clone.select("would go");
  await ben.caretAfter("would ");
  await ben.paste("not ");
  await clone.shows("He said he would not go.");
  clone.proxy.cut();
  await clone.paste("will ");
  await twin.headline.fill("Twin");
  await ben.shows("Twin", ben.headline);

  clone.proxy.mend();

  for (const tab of [ben, clone]) await tab.cards(["He said he will not ."]);
});

test.each([
  ["Delete", "Home"],
  ["Backspace", "End"],
])("a clone's undo of several presses of %s brings a raised figure back", async (key, edge) => {
  const [twin, clone] = [await arriveAsClone(), await arriveAsClone()];
  clone.proxy.cut();
  await twin.headline.fill("Twin");
  await twin.says("Saved");
  const copied = { text: "106 m", spans: [{ from: 2, to: 3, style: "superscript", value: ON }] };
  await clone.paste({
    "text/plain": copied.text,
    "application/x-quillhouse+json": JSON.stringify(copied),
  });
  const raised = clone.editor.locator("sup, .style-superscript");
  await raised.waitFor();
  await clone.press(edge);
  // In one turn, so that they are one undo step however slow the machine is.
  await clone.editor.evaluate((editor, key) => {
    for (let pressed = 0; pressed < 5; pressed++)
      editor.dispatchEvent(new KeyboardEvent("keydown", { key, cancelable: true }));
  }, key);
  await clone.shows("");
  clone.proxy.mend();
  await clone.shows("Twin", clone.headline);
  await clone.says("Saved");

  await clone.press("ControlOrMeta+z");

  await clone.shows("106 m");
  expect(await raised.allTextContents()).toEqual(["6"]);
});
