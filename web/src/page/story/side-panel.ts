import { element, fill } from "../element";
import { iconButton } from "../icons";

export interface Pane {
  readonly title: string;
  /** The button in the masthead that opens and closes it. */
  readonly opener: HTMLElement;
  readonly element: HTMLElement;
  /** Called when it comes into view. A pane out of view need not keep itself up to date. */
  refresh(): void;
}

/** The panel beside the text, which shows one pane at a time. */
export class SidePanel {
  readonly element = element("aside", { class: "side-panel", tabindex: "-1", hidden: "" });
  #open: Pane | undefined;

  constructor() {
    this.element.addEventListener("keydown", ({ key }) => {
      if (key === "Escape") this.#close();
    });
  }

  add(pane: Pane): void {
    pane.opener.setAttribute("aria-expanded", "false");
    pane.opener.addEventListener("click", () => {
      if (this.#open === pane) return this.#close();
      this.show(pane);
      this.element.focus();
    });
  }

  show(pane: Pane): void {
    if (this.#open === pane) return;
    this.#open?.opener.setAttribute("aria-expanded", "false");
    this.#open = pane;
    pane.opener.setAttribute("aria-expanded", "true");
    const close = iconButton("close", "Close the panel", () => this.#close());
    const head = element("div", { class: "pane-head" }, element("h2", {}, pane.title), close);
    fill(this.element, head, pane.element);
    this.element.setAttribute("aria-label", pane.title);
    this.element.hidden = false;
    pane.refresh();
  }

  #close(): void {
    this.#open?.opener.setAttribute("aria-expanded", "false");
    this.#open?.opener.focus();
    this.#open = undefined;
    this.element.hidden = true;
    fill(this.element);
  }
}
