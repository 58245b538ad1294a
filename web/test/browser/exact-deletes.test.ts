import type { EditorView } from "@codemirror/view";
import type { BrowserContextOptions, Locator } from "playwright-core";
import { describe, expect, test } from "vitest";
import { arrive, forgive, savedText } from "./support/fixtures";
import type { Key, Tab } from "./support/tab";
import { warnings } from "./support/two-writers";

const VERDICT = "The jury found him guilty of murder.";
const REST = "\nThe trial lasted 125 days.\nThe court has risen. ";
const DRAFT = VERDICT + REST;
const ACQUITTED = DRAFT.replace("guilty", "not guilty");
const REFUSED = "A colleague has just changed those words.";
const KEPT = "Some words were kept.";

/** With this CodeMirror takes input as it does on a phone. */
const ANDROID = {
  userAgent:
    "Mozilla/5.0 (Linux; Android 14) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Mobile Safari/537.36",
};

async function twoWith(text: string, anas?: BrowserContextOptions) {
  const [ana, ben] = await Promise.all([arrive("ana", 0, anas), arrive("ben", 1)]);
  await ben.paste(text);
  await ana.shows(text);
  // She takes a second to read it.
  await letTimePass(ana, 1_100);
  return [ana, ben] as const;
}

async function addNot(ben: Tab): Promise<void> {
  await ben.caretAfter("found him ");
  await ben.paste("not ");
}

async function agreeOn(text: string, ...tabs: Tab[]): Promise<void> {
  for (const tab of tabs) await tab.shows(text);
  await expect.poll(() => savedText()).toBe(text);
}

/** Moves the clock by which the page tells how long ago something was. */
async function letTimePass({ page }: Tab, millis: number): Promise<void> {
  await page.evaluate((millis) => {
    const now = performance.now.bind(performance);
    performance.now = () => now() + millis;
  }, millis);
}

/** Takes hold of the selected words, which start the body, and starts to drag them. */
async function pickUp({ page, editor }: Tab): Promise<void> {
  const { x = 0, y = 0 } = (await editor.locator(".cm-line").first().boundingBox()) ?? {};
  await page.mouse.move(x + 40, y + 12);
  await page.mouse.down();
  await page.mouse.move(x + 60, y + 12, { steps: 20 });
}

async function dropAtEndOf({ page }: Tab, target: Locator): Promise<void> {
  const { x = 0, y = 0, width = 0, height = 0 } = (await target.boundingBox()) ?? {};
  await page.mouse.move(x + width - 12, y + height / 2, { steps: 5 });
  await page.mouse.up();
}

describe("words that a colleague types into a selection stay, and are marked", () => {
  const finishing = (stage: string) => async (ana: Tab) => {
    await ana.compose(stage.slice(0, 1), stage);
    await ana.page.keyboard.insertText(stage);
  };
  test.each<[string, (ana: Tab) => Promise<void>, string, BrowserContextOptions?]>([
    ["typing", (ana) => ana.type("her"), "her"],
    ["a paste", (ana) => ana.paste("her"), "her"],
    ["Backspace", (ana) => ana.press("Backspace"), ""],
    ["a cut", (ana) => ana.press("ControlOrMeta+x"), ""],
    ["an input method", finishing("彼女"), "彼女"],
    ["Android's keyboard", finishing("she"), "she", ANDROID],
  ])("under %s", async (_, act, typed, browser) => {
    const [ana, ben] = await twoWith(DRAFT, browser);
    await ana.select("him guilty ");
    await addNot(ben);
    await ana.shows(ACQUITTED);
    await letTimePass(ana, 3_100);

    await act(ana);

    const sentence = `The jury found ${typed}not of murder.`;
    await agreeOn(sentence + REST, ana, ben);
    await ben.cards([sentence]);
    await ana.page.getByText(KEPT).waitFor();
  });

  test("in the headline and the note", async () => {
    const [ana, ben] = await twoWith(DRAFT);
    for (const section of ["headline", "note"] as const) {
      await ana[section].fill("Guilty");
      await ana.press("ControlOrMeta+a");
      await ben.shows("Guilty", ben[section]);
      await ben[section].focus();
      await ben.press("End");
      await ben.press("ArrowLeft");
      await ben.type("!");
      await ana.shows("Guilt!y", ana[section]);

      await ana.type("Free");

      await ben.shows("Free!", ben[section]);
    }
  });
});

test("words that were selected after a colleague typed them are deleted", async () => {
  const [ana, ben] = await twoWith(DRAFT);
  await addNot(ben);
  await ana.shows(ACQUITTED);

  await ana.select("him not guilty");
  await ana.type("her guilty");

  await agreeOn(DRAFT.replace("him", "her"), ana, ben);
});

test("a selection does not grow over what a colleague writes on from its edge", async () => {
  const [ana, ben] = await twoWith("At least twelve died.");
  await ana.select("died.");
  await ben.press("ControlOrMeta+End");
  await ben.press("Backspace");
  await ben.paste(", police said.\nA second ferry is missing.");
  await ana.shows("At least twelve died, police said.\nA second ferry is missing.");

  await ana.type("drowned");

  await agreeOn("At least twelve drowned, police said.\nA second ferry is missing.", ana, ben);
});

test("a cut or Backspace takes nothing else if a colleague has deleted the selection", async () => {
  const [ana, ben] = await twoWith(DRAFT);
  for (const tab of [ana, ben]) await tab.select(" days");
  await ben.press("Delete");
  await ana.shows(DRAFT.replace(" days", ""));
  await letTimePass(ana, 3_100);

  await ana.press("ControlOrMeta+x");
  await ana.press("Backspace");
  await ana.type("!");

  await agreeOn(DRAFT.replace(" days", "!"), ana, ben);
  await ana.page.getByText("A colleague has already deleted").waitFor();
});

describe("a key does not delete what a colleague has only just put in its way", () => {
  const MAC = { platform: "MacIntel" };
  test.each<[string, string, Key, { platform: string }?]>([
    ["Delete", "found him ", { key: "Delete" }],
    ["a word forward", "found him ", { key: "Delete", ctrlKey: true }],
    ["the line back", "guilty", { key: "Backspace", metaKey: true }, MAC],
    ["the line forward", "The jury", { key: "k", ctrlKey: true }, MAC],
    ["a transposition", "found him ", { key: "t", ctrlKey: true }, MAC],
  ])("%s", async (_, caretAfter, key, system) => {
    const [ana, ben] = await twoWith(DRAFT);
    if (system) {
      await ana.page.addInitScript(({ platform }) => {
        Object.defineProperty(navigator, "platform", { value: platform });
      }, system);
      await ana.page.reload();
      await ana.says("Saved");
    }
    await ana.editor.locator(".cm-line").first().click();
    await ana.press("Home");
    await ana.press("ArrowRight", DRAFT.indexOf(caretAfter) + caretAfter.length);
    await ana.onShowing("not ", key);

    await addNot(ben);

    await ana.page.getByText(REFUSED).waitFor();
    await agreeOn(ACQUITTED, ana, ben);
  });

  test("nor the neighbour of a digit that both take off, until the user has looked", async () => {
    const [ana, ben] = await twoWith(DRAFT);
    for (const tab of [ana, ben]) await tab.caretAfter("125");
    await ana.onShowing("12 days", { key: "Backspace" });

    await ben.press("Backspace");

    await ana.page.getByText(REFUSED).waitFor();
    await agreeOn(DRAFT.replace("125", "12"), ana, ben);
    await letTimePass(ana, 3_100);
    await ana.press("Backspace");
    await agreeOn(DRAFT.replace("125", "1"), ana, ben);
  });

  test("nor what follows a word that has just gone from around the caret", async () => {
    const [ana, ben] = await twoWith(DRAFT);
    await Promise.all([ana.caretAfter("12"), ben.select("125")]);
    await ana.onShowing("lasted  days", { key: "Delete" });

    await ben.press("Delete");

    await ana.page.getByText(REFUSED).waitFor();
    await agreeOn(DRAFT.replace("125", ""), ana, ben);
  });

  test("nor does a spelling correction", async () => {
    const [ana, ben] = await twoWith("He is gilty");
    await ana.press("ControlOrMeta+Home");
    await ana.editor.evaluate((editor) => {
      // A spelling checker changes the page itself, and the editor finds out afterwards.
      const observer = new MutationObserver(() => {
        const line = editor.querySelector(".cm-line");
        if (!line?.textContent.includes("innocent")) return;
        observer.disconnect();
        line.textContent = "He is guilty";
      });
      observer.observe(editor, { subtree: true, childList: true, characterData: true });
    });

    await ben.select("gilty");
    await ben.paste("innocent");

    await ana.page.getByText(REFUSED).waitFor();
    await agreeOn("He is innocent", ana, ben);
  });
});

describe("a colleague's delete beside the caret does not stop", () => {
  test.each<[string, string, (ana: Tab) => Promise<void>, string, BrowserContextOptions?]>([
    ["Backspace", "Old", (ana) => ana.press("Backspace", 2), "Start words."],
    ["Delete", "Start. ", (ana) => ana.press("Delete", 4), "words."],
    [
      "the correction of a slip",
      "Old",
      async (ana) => {
        await ana.type("Te");
        await ana.press("Backspace");
        await ana.type("he");
      },
      "Start. The words.",
    ],
    ["an input method", "Old", composing("k", "か", "蚊"), "Start. 蚊 words."],
    ["Android's keyboard", "Old", composing("t", "teh", "the"), "Start. the words.", ANDROID],
  ])("%s", async (_, deleted, act, result, browser) => {
    const [ana, ben] = await twoWith("Start. Old words.", browser);
    await ana.caretAfter("Start. ");
    await ben.select(deleted);
    await ben.press("Delete");
    await ana.shows("Start. Old words.".replace(deleted, ""));

    await act(ana);

    await agreeOn(result, ana, ben);
  });

  function composing(...stages: string[]) {
    return async (ana: Tab) => {
      await ana.compose(...stages.slice(0, -1));
      await ana.page.keyboard.insertText(stages.at(-1) as string);
    };
  }
});

test("a word that arrives in a selection while that is being made is not chosen", async () => {
  const [ana, ben] = await twoWith(DRAFT);
  await ana.select("him guilty");
  await ana.onShowing("not ", { key: "ArrowRight", shiftKey: true });
  await addNot(ben);
  await ana.shows(ACQUITTED);

  await ana.press("Delete");

  await agreeOn(DRAFT.replace("him guilty ", "not "), ana, ben);
  await ben.cards(["The jury found not of murder."]);
});

test("a word that arrives just before a selection is not chosen", async () => {
  const [ana, ben] = await twoWith(DRAFT);
  await ana.caretAfter("The jury");
  await ana.onShowing("not ", { key: "End", ctrlKey: true, shiftKey: true });
  await ana.onShowing("not ", { key: "Delete" });

  await addNot(ben);

  await expect.poll(() => ana.text()).not.toContain("guilty");
  await agreeOn("The jurynot ", ana, ben);
  await ben.cards(["The jurynot "]);
});

test("Select all and Delete spare a word that arrived in the instant before, and say so", async () => {
  const [ana, ben] = await twoWith(DRAFT);
  await ana.onShowing("not ", { key: "a", ctrlKey: true });
  await ana.onShowing("not ", { key: "Delete" });

  await addNot(ben);

  await agreeOn("not ", ana, ben);
  await ana.page.getByText("Some words were kept.").waitFor();
  for (const tab of [ana, ben]) await tab.cards(["not "]);
});

describe("words that arrive just before a selection are chosen", () => {
  test("once they have stood highlighted for a second", async () => {
    const [ana, ben] = await twoWith("Dead: 12");
    await ana.caretAfter("Dead: ");
    await ana.onShowing("125", { key: "End", ctrlKey: true, shiftKey: true });
    await ben.type("5");
    await ana.shows("Dead: 125");
    await letTimePass(ana, 1_100);

    await ana.type("130");

    await agreeOn("Dead: 130", ana, ben);
  });

  test("by Select all, once they have stood for a second", async () => {
    const [ana, ben] = await twoWith("Dead: 12");
    await ana.onShowing("125", { key: "a", ctrlKey: true });
    await ben.type("5");
    await ana.shows("Dead: 125");
    await letTimePass(ana, 1_100);

    await ana.press("Backspace");

    await agreeOn("", ana, ben);
  });

  test.each([
    ["selects them", [{ selection: { anchor: 6, head: 9 } }, { changes: { from: 6, to: 9 } }]],
    ["only gives their positions", [{ changes: { from: 6, to: 9 } }]],
  ])("by a script that %s", async (_, specs) => {
    const [ana, ben] = await twoWith("Dead: 12");
    await ana.editor.evaluate((editor, specs) => {
      const { view } = (editor as unknown as { cmTile: { view: EditorView } }).cmTile;
      const observer = new MutationObserver(() => {
        if (!editor.textContent.includes("125")) return;
        observer.disconnect();
        for (const spec of specs) view.dispatch(spec);
      });
      observer.observe(editor, { subtree: true, childList: true, characterData: true });
    }, specs);

    await ben.type("5");

    await agreeOn("Dead: ", ana, ben);
  });
});

describe("a selection that the browser has yet to report", () => {
  /** Selects in the page. Its `selectionchange` never comes, as if it waited behind other tasks. */
  async function selectUnreported(box: Locator, from?: number, to?: number): Promise<void> {
    await box.evaluate(
      (box, [from, to]) => {
        const { view } = (box as unknown as { cmTile: { view: EditorView } }).cmTile;
        const hide = (event: Event) => event.isTrusted && event.stopImmediatePropagation();
        addEventListener("selectionchange", hide, true);
        // CodeMirror would also find it when it next measures the page.
        Object.assign(view, { measure() {} });
        const start = view.domAtPos(from ?? 0);
        const end = view.domAtPos(to ?? view.state.doc.length);
        getSelection()?.setBaseAndExtent(start.node, start.offset, end.node, end.offset);
      },
      [from, to],
    );
  }

  /** A keyboard selects and edits in one go, so no redraw for a colleague's caret comes between. */
  function hideFromRedraws({ page }: Tab): Promise<void> {
    return page.evaluate(() => {
      const hide = (event: Event) => event.stopImmediatePropagation();
      addEventListener("selectionchange", hide, true);
      for (const edit of ["keydown", "beforeinput"])
        addEventListener(edit, () => removeEventListener("selectionchange", hide, true), true);
    });
  }

  function pasteHtml({ editor }: Tab, html: string): Promise<void> {
    return editor.evaluate((editor, html) => {
      const clipboardData = new DataTransfer();
      clipboardData.setData("text/html", html);
      editor.dispatchEvent(new ClipboardEvent("paste", { clipboardData, cancelable: true }));
    }, html);
  }

  /** Ana has a caret in "Dead: 12", and for her no time passes after Ben has added a 5. */
  async function justAfterAFive() {
    const [ana, ben] = await twoWith("Dead: 12");
    await ana.press("ControlOrMeta+Home");
    await ana.page.evaluate(() => {
      const now = performance.now();
      performance.now = () => now;
    });
    await ben.type("5");
    await ana.shows("Dead: 125");
    return [ana, ben] as const;
  }

  test("is replaced if it is the whole text, as by Playwright's fill", async () => {
    const [ana, ben] = await justAfterAFive();
    await selectUnreported(ana.editor);

    await ana.page.keyboard.insertText("None hurt");

    await agreeOn("None hurt", ana, ben);
  });

  test("is not replaced by a paste that would run into a fresh digit", async () => {
    const [ana, ben] = await justAfterAFive();
    await ana.press("ControlOrMeta+a");

    await ana.paste("Dead: 14");

    await ana.page.getByText(REFUSED).waitFor();
    await agreeOn("Dead: 125", ana, ben);
  });

  test("chooses no fresh letter otherwise, since a keyboard's correction looks the same", async () => {
    const [ana, ben] = await justAfterAFive();
    await hideFromRedraws(ana);
    await selectUnreported(ana.editor, 6, 9);

    await ana.page.keyboard.insertText("twelve");

    await ana.page.getByText(REFUSED).waitFor();
    await ana.page.keyboard.insertText("!");
    await agreeOn("!Dead: 125", ana, ben);
  });

  test("leaves the caret after a correction by Android's keyboard", async () => {
    const [ana, ben] = await twoWith("He is gilty", ANDROID);
    await ana.press("ControlOrMeta+End");
    await selectUnreported(ana.editor, 6, 11);

    for (const text of ["guilty", "."]) await ana.page.keyboard.insertText(text);

    await agreeOn("He is guilty.", ana, ben);
  });

  test.each<[string, (ana: Tab) => Promise<unknown>, string]>([
    ["text without a key", (ana) => ana.page.keyboard.insertText("fraud"), "fraud"],
    ["a paste of HTML", (ana) => pasteHtml(ana, "<b>fraud</b>"), "fraud"],
  ])("is what %s replaces, and the one before it stays", async (_, act, typed) => {
    const [ana, ben] = await twoWith(VERDICT);
    await ana.select("guilty");
    await selectUnreported(ana.editor, VERDICT.indexOf("murder"), VERDICT.length - 1);

    await act(ana);

    await agreeOn(VERDICT.replace("murder", typed), ana, ben);
  });

  /** Android's keyboards name no key. */
  async function softBackspace({ page }: Tab): Promise<void> {
    const session = await page.context().newCDPSession(page);
    const key = { key: "Unidentified", windowsVirtualKeyCode: 229, commands: ["deleteBackward"] };
    await session.send("Input.dispatchKeyEvent", { type: "rawKeyDown", ...key });
  }

  test.each<[string, number, (ana: Tab) => Promise<unknown>, string]>([
    ["Backspace", 6, (ana) => ana.press("Backspace"), ""],
    ["a keyboard's Backspace", 6, softBackspace, ""],
    ["Backspace at a caret", 0, (ana) => ana.press("Backspace"), "murde"],
    ["a keyboard's Backspace at a caret", 0, softBackspace, "murde"],
    ["text at a caret", 0, (ana) => ana.page.keyboard.insertText("s"), "murders"],
  ])("is where %s acts on Android", async (_, selected, act, left) => {
    const [ana, ben] = await twoWith(VERDICT, ANDROID);
    await ana.select("guilty");
    await selectUnreported(ana.editor, VERDICT.length - 1 - selected, VERDICT.length - 1);

    await act(ana);

    await agreeOn(VERDICT.replace("murder", left), ana, ben);
  });

  test("is what a keyboard's Backspace takes on Android if the caret was elsewhere", async () => {
    const [ana, ben] = await twoWith(VERDICT, ANDROID);
    await ana.caretAfter("guilty");
    await selectUnreported(ana.editor, VERDICT.indexOf("murder"), VERDICT.length - 1);

    await softBackspace(ana);

    await agreeOn(VERDICT.replace("murder", ""), ana, ben);
  });

  test("chooses no fresh letter if Android's keyboard has made it to delete at the caret", async () => {
    const [ana, ben] = await twoWith("Dead: 12.", ANDROID);
    await ana.press("ControlOrMeta+End");
    await ana.page.evaluate(() => {
      const now = performance.now();
      performance.now = () => now;
    });
    await ben.caretAfter("12");
    await ben.type("5");
    await ana.shows("Dead: 125.");
    await letTimePass(ana, 2_000);
    await hideFromRedraws(ana);
    await selectUnreported(ana.editor, 6, 10);

    await softBackspace(ana);

    await ana.page.getByText(REFUSED).waitFor();
    await agreeOn("Dead: 125.", ana, ben);
  });

  test.each<[string, (ana: Tab, ben: Tab) => Promise<unknown>, string]>([
    [
      "a colleague's key",
      async (ana, ben) => {
        await ben.type("!");
        await ana.shows(`${VERDICT}!`);
      },
      "!",
    ],
    [
      "a redraw for a colleague's selection",
      async (ana, ben) => {
        await ben.select("jury");
        await ana.editor.evaluate(async (editor) => {
          const { view } = (editor as unknown as { cmTile: { view: EditorView } }).cmTile;
          const { state } = view;
          while (view.state === state) await new Promise((wake) => setTimeout(wake, 20));
        });
      },
      "",
    ],
  ])("outlasts %s", async (_, disturb, added) => {
    const [ana, ben] = await twoWith(VERDICT);
    await ana.select("guilty");
    await selectUnreported(ana.editor, VERDICT.indexOf("murder"), VERDICT.length - 1);
    await disturb(ana, ben);

    await ana.type("fraud");

    await agreeOn(VERDICT.replace("murder", "fraud") + added, ana, ben);
  });
});

test("Backspace does not take a letter that arrives just before the caret is placed", async () => {
  const [ana, ben] = await twoWith("Dead: 12");
  await ana.press("ControlOrMeta+Home");
  await ana.onShowing("125", { key: "End", ctrlKey: true });
  await ana.onShowing("125", { key: "Backspace" });

  await ben.type("5");

  await ana.page.getByText(REFUSED).waitFor();
  await agreeOn("Dead: 125", ana, ben);
});

test("Backspace does not take the neighbour of a letter that went before the last key", async () => {
  const [ana, ben] = await twoWith(DRAFT);
  for (const tab of [ana, ben]) await tab.caretAfter("125");
  await ana.onShowing("12 days", { key: "Enter" });
  for (let key = 0; key < 2; key++) await ana.onShowing("12 days", { key: "Backspace" });

  await ben.press("Backspace");

  await ana.page.getByText(REFUSED).waitFor();
  await agreeOn(DRAFT.replace("125", "12"), ana, ben);
});

test("on Android, Enter gives one line break if the page stalls", async () => {
  const ana = await arrive("ana", 0, ANDROID);
  await ana.paste("Markets fell.");
  await ana.editor.evaluate((editor) => {
    const stallAndRedraw = () => {
      const end = Date.now() + 150;
      while (Date.now() < end);
      // The review and colleagues' carets ask for such a redraw, at any moment.
      (editor as unknown as { cmTile: { view: { dispatch(): void } } }).cmTile.view.dispatch();
    };
    editor.addEventListener("input", stallAndRedraw, { once: true });
  });

  await ana.press("Enter");

  await expect.poll(() => savedText()).toContain("\n");
  expect(await savedText(), "the line break was doubled").toBe("Markets fell.\n");
});

test("on Android, Backspace is not lost if a colleague's key comes in its frame", async () => {
  const [ana, ben] = await twoWith("Top\nMarkets fell.", ANDROID);
  await ana.press("ControlOrMeta+End");
  await ben.press("ControlOrMeta+Home");
  const frames = await ana.page.evaluateHandle(() => {
    const [request, cancel] = [requestAnimationFrame, cancelAnimationFrame];
    const held = new Map<number, FrameRequestCallback>();
    let id = 1e9;
    window.requestAnimationFrame = (callback) => {
      held.set(++id, callback);
      return id;
    };
    window.cancelAnimationFrame = (id) => held.delete(id) || cancel(id);
    return {
      resume() {
        Object.assign(window, { requestAnimationFrame: request, cancelAnimationFrame: cancel });
        for (const callback of held.values()) callback(performance.now());
      },
    };
  });

  await ana.press("Backspace");
  await ana.receives("S", () => ben.type("S"));
  await expect.poll(() => savedText()).toContain("STop");
  await frames.evaluate((frames) => frames.resume());

  await agreeOn("STop\nMarkets fell", ana, ben);
});

describe("dragging", () => {
  test("moves a passage, but not one that a colleague changes meanwhile", async () => {
    const [ana, ben] = await twoWith(DRAFT);
    const lastLine = ana.editor.locator(".cm-line").last();
    await ana.select(VERDICT);
    await pickUp(ana);
    await addNot(ben);
    await ana.shows(ACQUITTED);

    await dropAtEndOf(ana, lastLine);

    await ana.page.getByText(REFUSED).waitFor();
    await agreeOn(ACQUITTED, ana, ben);
    await pickUp(ana);
    await dropAtEndOf(ana, lastLine);
    await agreeOn(REST + VERDICT.replace("guilty", "not guilty"), ana, ben);
  });

  test.each(["Headline", "Byline"])("to the %s leaves a colleague's new word", async (name) => {
    const [ana, ben] = await twoWith(DRAFT);
    const box = ({ page }: Tab) => page.getByRole("textbox", { name });
    await ana.select(VERDICT);
    await box(ana).evaluate((box) => box.scrollIntoView({ block: "center" }));
    await pickUp(ana);
    await addNot(ben);
    await ana.shows(ACQUITTED);

    await dropAtEndOf(ana, box(ana));

    const words = () => box(ben).evaluate((box: HTMLInputElement) => box.value ?? box.textContent);
    await expect.poll(words).toContain("The jury");
    await ana.says("Saved");
    expect(await savedText()).toContain("not ");
    // Chromium copies the words' inline styles when it moves them itself.
    forgive(/Applying inline style/);
  });
});

describe("find and replace", () => {
  async function ask(tab: Tab, words: string, replacement: string): Promise<void> {
    await tab.press("ControlOrMeta+f");
    await tab.page.getByRole("textbox", { name: "Find" }).fill(words);
    await tab.page.getByRole("textbox", { name: "Replace" }).fill(replacement);
  }

  test("Replace all changes only what is written as it was asked for", async () => {
    const ana = await arrive("ana");
    await ana.paste("2 plots of 90 m², ½ built. Rene met René and Rene\u0301.");

    await ask(ana, "2", "3");
    await ana.button("Replace all").click();
    await ask(ana, "rene", "Ali");
    await ana.button("Replace all").click();

    await agreeOn("3 plots of 90 m², ½ built. Ali met René and Rene\u0301.", ana);
  });

  test("Replace all changes a name that was pasted with a ligature", async () => {
    const ana = await arrive("ana");
    await ana.paste("Griffin met Grif\ufb01n.");

    await ask(ana, "Griffin", "Ali");
    await ana.button("Replace all").click();

    await agreeOn("Ali met Ali.", ana);
  });

  test("Replace all leaves a match that a colleague is still typing", async () => {
    const [ana, ben] = await twoWith("Dead: 12. Hurt: ");
    await ana.press("ControlOrMeta+Home");
    await ask(ana, "12", "14");
    await ana.button("Replace all").evaluate((button: HTMLElement) => {
      const editor = button.closest(".cm-editor")?.querySelector(".cm-content") as Element;
      const observer = new MutationObserver(() => {
        if (!editor.textContent.includes("Hurt: 12")) return;
        observer.disconnect();
        button.click();
      });
      observer.observe(editor, { subtree: true, childList: true, characterData: true });
    });

    await ben.press("ControlOrMeta+End");
    await ben.type("12");
    await ben.shows("Dead: 14. Hurt: 12");
    await ben.type("5");

    await agreeOn("Dead: 14. Hurt: 125", ana, ben);
    expect(await ana.page.locator(".notice strong").allTextContents()).toEqual([
      "Some matches were left.",
    ]);
  });

  test("Replace leaves a selected match that a colleague has typed in", async () => {
    const [ana, ben] = await twoWith(DRAFT);
    await ask(ana, "him guilty", "her guilty");
    await ana.button("Next").click();
    await addNot(ben);
    await ana.shows(ACQUITTED);

    await ana.button("Replace").click();

    expect(await ana.text()).toBe(ACQUITTED);
  });
});

test("a delete is not redone once a colleague has typed among its words", async () => {
  const [ana, ben] = await twoWith(DRAFT);
  await ana.select("him guilty ");
  await ana.press("Delete");
  await ben.shows(DRAFT.replace("him guilty ", ""));
  await ana.press("ControlOrMeta+z");
  await ben.shows(DRAFT);
  await addNot(ben);
  await ana.shows(ACQUITTED);

  await ana.button("Redo").click();

  await ana.page.getByText("That edit was not redone.").waitFor();
  await agreeOn(ACQUITTED, ana, ben);
});

test("an undo does not leave a colleague's word selected for the next key", async () => {
  const [ana, ben] = await twoWith(DRAFT);
  await ana.select("him guilty ");
  await addNot(ben);
  await ana.shows(ACQUITTED);
  await ana.press("Delete");
  await ana.press("ControlOrMeta+z");

  await ana.type("!");

  await expect.poll(() => savedText()).toContain("!");
  expect((await savedText()).replace("!", "")).toBe(ACQUITTED);
});

async function expectCardOn(words: string, ...tabs: Tab[]): Promise<void> {
  for (const tab of tabs)
    await expect.poll(() => tab.underlined()).toContainEqual(expect.stringContaining(words));
}

describe("an undo opens a card if it takes back a colleague's change to a passage", () => {
  const TRIAL = "The trial lasted 125 days.\n";
  const MOVED = DRAFT.replace(TRIAL, "") + TRIAL;
  const move = async (ana: Tab) => {
    await ana.select(TRIAL.trim());
    await ana.press("Shift+ArrowRight");
    await ana.press("ControlOrMeta+x");
    // The words come back from another program, so the page does not know them for those that she cut.
    await ana.select("jury");
    await ana.press("ControlOrMeta+c");
    await ana.press("ControlOrMeta+End");
    await ana.paste(TRIAL);
  };
  const pasteOverAll = async (ana: Tab) => {
    await ana.press("ControlOrMeta+a");
    await ana.paste(MOVED);
  };

  test.each<[string, (ana: Tab) => Promise<void>, string, string]>([
    ["that was moved, and lost a word", move, "125 ", ""],
    ["that was moved, and then deleted", move, TRIAL, ""],
    ["that was moved, and gained a word", move, "", "only "],
  ])("%s", async (_, act, deleted, typed) => {
    const [ana, ben] = await twoWith(DRAFT);
    await act(ana);
    await ben.shows(MOVED);
    await letTimePass(ben, 3_100);
    if (typed) {
      await ben.caretAfter("lasted ");
      await ben.paste(typed);
    } else {
      await ben.select(deleted.replace("\n", ""));
      if (deleted === TRIAL) await ben.press("Shift+ArrowRight");
      await ben.press("Delete");
    }
    const revised = MOVED.replace(deleted, "").replace("lasted ", `lasted ${typed}`);
    await ana.shows(revised);

    await ana.press("ControlOrMeta+z", 2);

    await expectCardOn(TRIAL.trim(), ana, ben);
  });

  test("but one that was pasted over the text, and lost a word, is not undone at all", async () => {
    const [ana, ben] = await twoWith(DRAFT);
    await pasteOverAll(ana);
    await ben.shows(MOVED);
    await ben.select("125 ");
    await ben.press("Delete");
    await ana.shows(MOVED.replace("125 ", ""));

    await ana.press("ControlOrMeta+z");

    await ana.page.getByText("That edit was not undone.").waitFor();
    await agreeOn(MOVED.replace("125 ", ""), ana, ben);
  });

  test("but not if they only wrote beside it", async () => {
    const [ana, ben] = await twoWith(DRAFT);
    await move(ana);
    await ben.shows(MOVED);
    await addNot(ben);
    await ana.shows(MOVED.replace("guilty", "not guilty"));

    await ana.press("ControlOrMeta+z", 2);
    await agreeOn(ACQUITTED, ana, ben);

    await ana.button("Redo").click();
    await ana.button("Redo").click();
    await agreeOn(MOVED.replace("guilty", "not guilty"), ana, ben);
    expect(await warnings(ben)).toEqual([]);
  });
});

describe("an undo that brings back the old wording of a copy that a colleague changed has a card", () => {
  const TRIAL = "The trial lasted 125 days.";
  const MOVED = DRAFT.replace(TRIAL, "") + TRIAL;
  const pasteAfter = (key: string) => async (ana: Tab) => {
    await ana.press(key);
    await ana.press("ControlOrMeta+End");
    await ana.paste(TRIAL);
  };
  const pasteFirst = async (ana: Tab) => {
    await ana.press("ControlOrMeta+End");
    await ana.paste(TRIAL);
    await ana.select(TRIAL);
    await ana.press("Delete");
  };

  /** Ben types `typed` after `words`, or with nothing to type deletes them. */
  async function undoAfterChange(
    move: (ana: Tab, ben: Tab) => Promise<void>,
    words: string,
    typed: string,
  ) {
    const [ana, ben] = await twoWith(DRAFT);
    await ana.select(TRIAL);
    await move(ana, ben);
    await ben.shows(MOVED);
    await letTimePass(ben, 3_100);
    await (typed ? ben.caretAfter(words) : ben.select(words));
    await (typed ? ben.paste(typed) : ben.press("Delete"));
    const revised = MOVED.replace(words, typed && words + typed);
    await ana.shows(revised);
    // Slow typing makes a step of each key.
    await ana.press("ControlOrMeta+z", TRIAL.length + 1);
    return { ana, ben };
  }

  const redone = (move: (ana: Tab) => Promise<void>) => async (ana: Tab, ben: Tab) => {
    await move(ana);
    await ben.shows(MOVED);
    await ana.press("ControlOrMeta+z", 2);
    await ben.shows(DRAFT);
    await ana.press("Control+y", 2);
  };
  const pasteTwice = async (ana: Tab) => {
    await ana.press("ControlOrMeta+End");
    await ana.paste(TRIAL);
    await ana.paste("!");
    await ana.press("Backspace");
    await ana.select(TRIAL);
    await ana.press("Delete");
  };
  const retype = async (ana: Tab) => {
    await ana.press("Delete");
    await ana.press("ControlOrMeta+End");
    await ana.type(TRIAL);
  };

  test.each<[string, (ana: Tab, ben: Tab) => Promise<void>, string, string]>([
    ["a copy that was typed key by key", retype, "125 ", ""],
    ["such a copy, with words put in front of it", retype, "risen. ", "Untrue: "],
    ["a paste and a delete that were redone", redone(pasteFirst), "125 ", ""],
    [
      "a cut and a paste that were redone",
      redone(pasteAfter("ControlOrMeta+x")),
      "risen. ",
      "Untrue: ",
    ],
    ["a paste, another paste and a delete", pasteTwice, "125 ", ""],
    ["if the original was deleted after the paste", pasteFirst, "125 ", ""],
    ["and if they typed in that copy", pasteFirst, "lasted ", "only "],
    ["if it was deleted, and not cut", pasteAfter("Delete"), "lasted ", "only "],
    ["if they began its sentence anew", pasteAfter("ControlOrMeta+x"), "risen. ", "Untrue: "],
  ])("%s", async (_, move, words, typed) => {
    const { ana, ben } = await undoAfterChange(move, words, typed);

    await expectCardOn(TRIAL, ana, ben);
  });

  test("and a new sentence beside the copy stays", async () => {
    const { ana, ben } = await undoAfterChange(pasteFirst, "days.", " More soon.");

    await agreeOn(`${DRAFT} More soon.`, ana, ben);
  });
});

describe("a restore does not bring back a sentence that was deleted after History was opened", () => {
  async function restoreAfterDelete(slip: string) {
    const [ana, ben] = await twoWith(DRAFT);
    await ana.select(slip);
    await ana.press("Delete");
    const shown = DRAFT.replace(slip, "");
    await ben.shows(shown);
    await letTimePass(ben, 3_100);
    await ana.button("History").click();
    await ana.button("Earlier").click();
    await ben.select(shown.split("\n")[1] as string);
    await ben.press("Delete");
    await expect
      .poll(() => ana.page.locator(".sheet .cm-line").allTextContents())
      .not.toContain(shown.split("\n")[1]);
    await letTimePass(ana, 3_100);
    await ana.button("Restore this version").click();
    return [ana, ben] as const;
  }

  test("while it mends another", async () => {
    const tabs = await restoreAfterDelete(" of murder");

    await agreeOn(DRAFT.replace("The trial lasted 125 days.", ""), ...tabs);
  });

  test("and a word that it puts back there is marked", async () => {
    const [ana, ben] = await restoreAfterDelete("125");

    await agreeOn(DRAFT.replace("The trial lasted 125 days.", "125"), ana, ben);
    await ben.cards(["125"]);
  });
});

test.each(["Restore this version", "Restore selection"])(
  "%s leaves what was written after History was opened, and marks the merged sentence",
  async (action) => {
    const [ana, ben] = await twoWith(DRAFT);
    await ana.select("murder");
    await ana.type("arson");
    await ben.shows(DRAFT.replace("murder", "arson"));
    await ana.button("History").click();
    await ana.button("Earlier").click();
    await ana.page.getByRole("textbox", { name: "The story as it was" }).focus();
    await ana.press("ControlOrMeta+a");
    await addNot(ben);
    await ben.press("ControlOrMeta+End");
    await ben.paste("\nHe is free.");
    await expect
      .poll(() => ana.page.locator(".sheet .cm-line").allTextContents())
      .toContain("He is free.");
    await letTimePass(ana, 3_100);

    await ana.button(action).click();

    await agreeOn(`${ACQUITTED}\nHe is free.`, ana, ben);
    await ben.cards([VERDICT.replace("guilty", "not guilty")]);
    await ana.type("!");
    await expect.poll(() => savedText()).toContain("!");
    expect((await savedText()).replace("!", "")).toBe(`${ACQUITTED}\nHe is free.`);
  },
);

describe.each([
  ["a desktop", undefined],
  ["Android", ANDROID],
])("a word that is being composed on %s", (_, browser) => {
  const START = "The court has risen.\nThe jury found him ";

  async function halfway() {
    const [ana, ben] = await twoWith(START, browser);
    await ana.press("ControlOrMeta+End");
    await ana.compose("g", "gu", "gui");
    await ben.shows(`${START}gui`);
    return [ana, ben] as const;
  }

  async function finish(ana: Tab, letters: string): Promise<void> {
    await ana.compose(letters.slice(0, -1), letters);
    await ana.page.keyboard.insertText(letters);
  }

  test("does not write over a colleague's word before it", async () => {
    const [ana, ben] = await halfway();
    await ana.receives("not", () => addNot(ben));

    await finish(ana, "guilty");

    await agreeOn(`${START}not guilty`, ana, ben);
  });

  test("survives that word when it comes together with an earlier edit", async () => {
    const [ana, ben] = await halfway();
    const opening = "A long new opening sentence comes first. ";
    ben.proxy.cut();
    await ben.press("ControlOrMeta+Home");
    await ben.paste(opening);
    await addNot(ben);
    await ana.receives("not", async () => ben.proxy.mend());
    await expect.poll(() => ana.text()).toContain(opening);

    await finish(ana, "guilty");

    await agreeOn(`${opening}${START}not guilty`, ana, ben);
  });

  test("is ended, with its letters kept, if that word has had to wait too long", async () => {
    const [ana, ben] = await halfway();
    await ana.editor.evaluate((editor) => {
      editor.addEventListener("compositionend", () => {
        document.body.dataset.ended = "yes";
      });
    });
    await letTimePass(ana, 15_100);

    await addNot(ben);

    await ana.shows(`${START}not gui`);
    await ana.page.locator("[data-ended]").waitFor();
    await finish(ana, "lty");
    await agreeOn(`${START}not guilty`, ana, ben);
  });

  test("can be ended just before the editor redraws, with no frame between", async () => {
    const [ana, ben] = await halfway();

    await ana.editor.evaluate((editor) => {
      const word = editor.lastChild?.lastChild as Text;
      editor.blur();
      editor.focus();
      // A keyboard may write the same letters again as it ends a word.
      word.replaceData(word.length - 1, 1, "i");
      getSelection()?.collapse(word, word.length);
      // The review and colleagues' carets ask for such a redraw, at any moment.
      (editor as unknown as { cmTile: { view: { dispatch(): void } } }).cmTile.view.dispatch();
    });

    await finish(ana, "lty");
    await agreeOn(`${START}guilty`, ana, ben);
  });

  test("becomes the last emoji that was chosen, and no other", async () => {
    const ana = await arrive("ana", 0, browser);
    await ana.paste("Mood: ");

    await ana.compose("か", "😀", "😢", "😡");
    await ana.page.keyboard.insertText("😡");

    await agreeOn("Mood: 😡", ana);
    expect(await ana.page.getByRole("alert").count()).toBe(0);
  });
});
