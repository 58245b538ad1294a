import { element, fill } from "../element";
import { iconButton } from "../icons";

export interface Pane {
  readonly title: string;
  /** The button in the top bar that opens and closes it. */
  readonly opener: HTMLElement;
  readonly element: HTMLElement;
  /** Called when it comes into view. A pane out of view need not keep itself up to date. */
  refresh(): void;
  /** Called when it has gone out of view. */
  onHidden?(): void;
}

/** They are held for a click. */
const POINTING_KEYS = ["Shift", "Control", "Alt", "Meta"];
/** Further than a hand moves between the clicks of a double click. */
const SLIP_PIXELS = 16;

/** The panel beside the text, which shows one pane at a time. */
export class SidePanel {
  readonly element = element("aside", { class: "side-panel", tabindex: "-1", hidden: "" });
  #open: Pane | undefined;
  #cameFrom: HTMLElement | undefined;

  constructor() {
    this.element.addEventListener("keydown", ({ key }) => {
      if (key === "Escape") this.#close();
    });
    // In either case the user has stopped pointing at the text.
    this.element.addEventListener("pointerenter", () => this.#dock());
    addEventListener("keydown", ({ key }) => POINTING_KEYS.includes(key) || this.#dock(), true);
  }

  add(pane: Pane): void {
    pane.opener.setAttribute("aria-expanded", "false");
    pane.opener.addEventListener("click", () => {
      if (this.#open === pane) return this.#close();
      this.show(pane);
      this.element.focus();
    });
  }

  /** Ctrl (or ⌘) and `key` lead to the pane from anywhere, and Escape then leads back. */
  addShortcut(pane: Pane, key: string): void {
    pane.opener.ariaKeyShortcuts = `Control+${key} Meta+${key}`;
    pane.opener.title = `${pane.title} (${/Mac|iP/.test(navigator.platform) ? "⌘" : "Ctrl"}+${key})`;
    addEventListener("keydown", (event) => {
      const isIt = event.key === key && (event.ctrlKey || event.metaKey) && !event.altKey;
      if (!isIt || document.querySelector("dialog[open]")) return;
      event.preventDefault();
      this.enter(pane, event.composedPath()[0]);
    });
  }

  /** Shows the pane and gives it the focus. Escape then leads back to `from`. */
  enter(pane: Pane, from: EventTarget | undefined): void {
    if (from instanceof HTMLElement && !this.element.contains(from)) this.#cameFrom = from;
    this.show(pane);
    this.element.focus();
  }

  /**
   * Shows a pane for a click in the text, which must stay put for a second click. So a panel that was shut
   * lies over the text at first, and stays shut if it would lie under the pointer, which is at `x`.
   */
  float(pane: Pane, x: number): void {
    const { classList, hidden } = this.element;
    if (hidden) {
      classList.add("floating");
      this.element.hidden = false;
      this.element.hidden = this.element.getBoundingClientRect().left - SLIP_PIXELS <= x;
    }
    if (!this.element.hidden) this.#fill(pane);
  }

  show(pane: Pane): void {
    this.#dock();
    this.#fill(pane);
  }

  #dock(): void {
    this.element.classList.remove("floating");
  }

  #fill(pane: Pane): void {
    if (this.#open === pane) return;
    this.#open?.opener.setAttribute("aria-expanded", "false");
    const before = this.#open;
    this.#open = pane;
    pane.opener.setAttribute("aria-expanded", "true");
    const close = iconButton("close", "Close the panel", () => this.#close());
    const head = element("div", { class: "pane-head" }, element("h2", {}, pane.title), close);
    fill(this.element, head, pane.element);
    this.element.setAttribute("aria-label", pane.title);
    this.element.hidden = false;
    before?.onHidden?.();
    pane.refresh();
  }

  #close(): void {
    this.#open?.opener.setAttribute("aria-expanded", "false");
    (this.#cameFrom ?? this.#open?.opener)?.focus({ preventScroll: true });
    this.#cameFrom = undefined;
    this.element.hidden = true;
    fill(this.element);
    this.#open?.onHidden?.();
    this.#open = undefined;
  }
}
