import { readFileSync } from "node:fs";
import type { CDPSession, Locator, Page, WebSocket } from "playwright-core";
import { expect } from "vitest";
import { ReplyTag } from "../../../src/laptop/protocol/reply";

/** What the top bar says of a live story with nothing to save, whether or not it is blank. */
export const UP_TO_DATE = /^(Saved|Nothing written)$/;

export type Key = Pick<KeyboardEventInit, "key" | "ctrlKey" | "metaKey" | "shiftKey">;

/** One open page, used as a journalist would: by its labels and the keyboard. */
export class Tab {
  readonly editor: Locator;
  readonly headline: Locator;
  readonly note: Locator;
  readonly #sockets: WebSocket[] = [];
  #keyboard: CDPSession | undefined;

  constructor(readonly page: Page) {
    this.editor = page.getByRole("textbox", { name: "Story text" });
    this.headline = page.getByRole("textbox", { name: "Headline" });
    this.note = page.getByRole("textbox", { name: "Note to editors" });
    page.on("websocket", (socket) => this.#sockets.push(socket));
  }

  button(name: string | RegExp): Locator {
    return this.page.getByRole("button", { name, exact: true });
  }

  /** The text on screen: all of it, if the story is short. */
  text(of = this.editor): Promise<string> {
    return of.evaluate((editor) =>
      editor.querySelector(".cm-placeholder")
        ? ""
        : [...editor.querySelectorAll(".cm-line")].map((line) => line.textContent).join("\n"),
    );
  }

  async shows(text: string, of = this.editor): Promise<void> {
    await expect.poll(() => this.text(of)).toBe(text);
  }

  /** Takes a second over the screen. What has only just arrived cannot be chosen for deleting. */
  async read(): Promise<void> {
    await this.page.waitForTimeout(1_100);
  }

  /** Waits until the words that a colleague `writes` have reached this page, shown or held back. */
  async receives(words: string, writes: () => Promise<void>): Promise<void> {
    let hasArrived = false;
    const listen = (socket: WebSocket) =>
      socket.on("framereceived", ({ payload }) => {
        // A batch as small as a test's is not packed, so its text can be read as it is.
        hasArrived ||= payload[0] === ReplyTag.EDITS && payload.includes(words);
      });
    this.#sockets.forEach(listen);
    this.page.on("websocket", listen);
    await writes();
    await expect.poll(() => hasArrived, { message: `the arrival of ${words}` }).toBe(true);
    // The page takes the message in a task of its own, and applies it in the next.
    await this.page.evaluate(() => new Promise((next) => setTimeout(() => setTimeout(next))));
  }

  async says(state: string | RegExp): Promise<void> {
    const words = expect.poll(() => this.page.locator(".save-state").textContent());
    await (typeof state === "string" ? words.toBe(state) : words.toMatch(state));
  }

  /** The figure on the Review button. */
  async cardCount(): Promise<number> {
    const badge = this.button(/^Review/)
      .first()
      .locator(".badge");
    return (await badge.isVisible()) ? Number(await badge.textContent()) : 0;
  }

  /** The text that cards underline, a line at a time, the body's first. */
  underlined(): Promise<string[]> {
    return this.page.locator(".cm-line .clash").allTextContents();
  }

  /** Waits until this is what is underlined, and the Review button has this count. */
  async cards(underlined: unknown[], count = underlined.length): Promise<void> {
    await expect.poll(() => this.underlined()).toEqual(underlined);
    await expect.poll(() => this.cardCount()).toBe(count);
  }

  async type(text: string, delay = 0): Promise<void> {
    await this.page.keyboard.type(text, { delay });
  }

  /** Pastes plain text, or a clipboard that has several formats. */
  async paste(copied: string | Record<string, string>, into = this.editor): Promise<void> {
    const formats = typeof copied === "string" ? { "text/plain": copied } : copied;
    await into.evaluate((editor, formats) => {
      const clipboardData = new DataTransfer();
      for (const [type, data] of Object.entries(formats)) clipboardData.setData(type, data);
      editor.dispatchEvent(
        new ClipboardEvent("paste", { clipboardData, bubbles: true, cancelable: true }),
      );
    }, formats);
  }

  async press(key: string, times = 1): Promise<void> {
    for (let pressed = 0; pressed < times; pressed++) await this.page.keyboard.press(key);
  }

  /** Has an input method show these unfinished letters, in place of those that it showed before. */
  async compose(...stages: string[]): Promise<void> {
    this.#keyboard ??= await this.page.context().newCDPSession(this.page);
    for (const text of stages) {
      const caret = { selectionStart: text.length, selectionEnd: text.length };
      await this.#keyboard.send("Input.imeSetComposition", { text, ...caret });
    }
  }

  /**
   * Presses a key, or types some letters, in the very turn in which the editor first shows `text`.
   * So it is too soon to have read that, however slow the machine is.
   */
  async onShowing(text: string, key: Key | string, of = this.editor): Promise<void> {
    await of.evaluate(
      (editor, { text, key }) => {
        const observer = new MutationObserver(() => {
          if (!editor.textContent.includes(text)) return;
          observer.disconnect();
          if (typeof key === "string") document.execCommand("insertText", false, key);
          else editor.dispatchEvent(new KeyboardEvent("keydown", { ...key, cancelable: true }));
        });
        observer.observe(editor, { subtree: true, childList: true, characterData: true });
      },
      { text, key },
    );
  }

  /** Selects the first occurrence of some words. */
  async select(words: string): Promise<void> {
    await this.editor.focus();
    await this.press("ControlOrMeta+Home");
    await this.press("ControlOrMeta+f");
    await this.page.getByRole("textbox", { name: "Find" }).fill(words);
    await this.press("End");
    await this.press("Enter");
    await this.press("Escape");
  }

  /** Opens the find bar, and fills in both of its boxes. */
  async find(words: string, replacement: string): Promise<void> {
    await this.button("Find and replace").click();
    await this.page.getByRole("textbox", { name: "Find" }).fill(words);
    await this.page.getByRole("textbox", { name: "Replace" }).fill(replacement);
  }

  async caretAfter(words: string): Promise<void> {
    await this.select(words);
    await this.press("ArrowRight");
  }

  /** Leaves a comment unposted, and cancels whenever the browser asks whether to leave the page. */
  async beginComment(): Promise<void> {
    this.page.on("dialog", (prompt) => void prompt.dismiss());
    await this.button(/^Comments/).click();
    await this.page.getByRole("textbox", { name: "Add a comment" }).fill("Half a");
  }

  /** The text of the file that a button gives. */
  async download(button = "Download a copy"): Promise<string> {
    const started = this.page.waitForEvent("download");
    await this.button(button).last().click();
    return readFileSync(await (await started).path(), "utf8");
  }

  async readyForOffline(): Promise<void> {
    await this.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  }
}
