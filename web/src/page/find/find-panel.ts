import { button, element } from "../element";
import { repeatable } from "../single-press";
import { Query } from "./query";

export interface FindActions {
  onQuery(): void;
  step(direction: 1 | -1): void;
  replace(): void;
  replaceAll(): void;
  close(): void;
}

/** The find bar's controls. They keep what was typed while the bar is closed. */
export class FindPanel {
  readonly element: HTMLElement;
  readonly words = textField("Find");
  readonly replacement = textField("Replace");
  readonly counter = element("span", { class: "matches", "aria-live": "polite" });
  /** What Replace all did, and where else the words are. */
  readonly remark = element("span", { class: "matches", "aria-live": "polite" });
  readonly #matchCase = element("input", { type: "checkbox" });
  readonly #wholeWords = element("input", { type: "checkbox" });

  constructor(readOnly: boolean, actions: FindActions) {
    const command = (label: string, run: () => void) => button({ class: "cm-button" }, run, label);
    this.element = element(
      "div",
      { class: "cm-search" },
      element(
        "div",
        {},
        this.words,
        repeatable(command("Next", () => actions.step(1))),
        repeatable(command("Previous", () => actions.step(-1))),
        this.counter,
      ),
      !readOnly &&
        element(
          "div",
          {},
          this.replacement,
          command("Replace", actions.replace),
          command("Replace all", actions.replaceAll),
        ),
      element(
        "div",
        {},
        element("label", {}, this.#matchCase, "Match case"),
        element("label", {}, this.#wholeWords, "Whole words"),
      ),
      this.remark,
      button({ name: "close", "aria-label": "Close" }, actions.close, "×"),
    );
    for (const control of [this.words, this.#matchCase, this.#wholeWords])
      control.addEventListener("input", actions.onQuery);
    this.element.addEventListener("keydown", ({ key, target, shiftKey }) => {
      if (key === "Enter" && target === this.words) actions.step(shiftKey ? -1 : 1);
      if (key === "Enter" && target === this.replacement) actions.replace();
    });
  }

  readQuery(): Query {
    return new Query(this.words.value, this.#matchCase.checked, this.#wholeWords.checked);
  }
}

function textField(label: string): HTMLInputElement {
  return element("input", {
    class: "cm-textfield",
    "aria-label": label,
    placeholder: label,
    dir: "auto",
  });
}
