import type { EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { button, element } from "../element";
import { iconButton } from "../icons";
import { TABLE_COMMANDS, type TableCommand, tableCommand } from "./table-commands";

const LABEL = "Rows and columns";
const STEPS: Record<string, number> = { ArrowDown: 1, ArrowUp: -1 };

/** The button that shows while the caret is in a table, and its menu of commands. */
export class TableMenu {
  readonly opener = iconButton("columns", LABEL, () => this.open());
  readonly menu = element("div", { class: "menu", role: "menu", popover: "", "aria-label": LABEL });
  readonly #items: HTMLElement[];

  constructor(story: Story, editor: () => EditorView, onRefused: (reason: string) => void) {
    const leave = () => {
      this.menu.hidePopover();
      editor().focus();
    };
    this.#items = (Object.keys(TABLE_COMMANDS) as TableCommand[]).map((name) => {
      const run = () => {
        const spec = tableCommand(name, editor().state, story.formatting);
        leave();
        if (typeof spec === "string") onRefused(spec);
        else editor().dispatch(spec);
      };
      return button({ role: "menuitem", tabindex: "-1" }, run, name);
    });
    this.menu.append(...this.#items);
    this.menu.addEventListener("keydown", (event) => {
      const step = STEPS[event.key];
      const index = this.#items.indexOf(event.target as HTMLElement);
      if (step) this.#items.at((index + step) % this.#items.length)?.focus();
      else if (event.key === "Escape" || event.key === "Tab") leave();
      else return;
      event.preventDefault();
      event.stopPropagation();
    });
    this.menu.addEventListener("beforetoggle", ({ newState }) => {
      this.opener.ariaExpanded = String(newState === "open");
    });
    Object.assign(this.opener, { hidden: true, ariaHasPopup: "menu", ariaExpanded: "false" });
    this.opener.title = `${LABEL} (Alt+Enter)`;
  }

  open(): boolean {
    if (this.opener.hidden || this.opener.ariaDisabled === "true") return false;
    this.menu.showPopover();
    const { left, bottom } = this.opener.getBoundingClientRect();
    const furthest = innerWidth - this.menu.offsetWidth - 8;
    this.menu.style.inset = `${bottom + 4}px auto auto ${Math.max(0, Math.min(left, furthest))}px`;
    this.#items[0]?.focus();
    return true;
  }
}
