import { MAX_COMMENT_LENGTH } from "../../laptop";
import { Listeners } from "../../laptop/listeners";
import { button, element, say } from "../element";
import { figure } from "../format";

/** They hear what a box now holds, after each key and each post. */
export const draftListeners = new Listeners<{ box: object; text: string; isPosted: boolean }>();

/** A box to write a comment or a reply in. Enter posts it, and Shift+Enter starts a new line. */
export class Composer {
  readonly box: HTMLTextAreaElement;
  readonly element: HTMLElement;
  readonly #problem = element("span", { class: "remark failed", role: "status" });

  constructor(label: string, action: string, onPost: (text: string) => void) {
    const box = element("textarea", {
      "aria-label": label,
      placeholder: `${label}…`,
      rows: "1",
      dir: "auto",
      enterkeyhint: "send",
    });
    const post = () => {
      const text = box.value.trim().toWellFormed();
      if (text === "" || text.length > MAX_COMMENT_LENGTH) return;
      box.value = "";
      onPost(text);
      draftListeners.tell({ box, text: "", isPosted: true });
    };
    box.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      // Anywhere else, Ctrl+Enter opens the Wire panel.
      event.stopPropagation();
      post();
    });
    box.addEventListener("input", () => {
      draftListeners.tell({ box, text: box.value.trim(), isPosted: false });
      const excess = box.value.trim().length - MAX_COMMENT_LENGTH;
      say(this.#problem, excess > 0 ? `Too long, by ${figure(excess)}.` : "");
    });
    this.box = box;
    this.element = element(
      "div",
      { class: "composer" },
      box,
      element("div", {}, button({ class: "button primary" }, post, action), this.#problem),
    );
  }

  get hasDraft(): boolean {
    return this.box.value.trim() !== "";
  }
}
