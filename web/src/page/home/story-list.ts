import { avatar } from "../avatar";
import { type Child, element, fill } from "../element";
import { count, moment } from "../format";
import { termsOf } from "../search-terms";
import { storyAddress } from "../urls";
import { stateTags } from "../wire-state";
import type { Card } from "./desk-query";
import { marked } from "./search-highlight";

export interface Row extends Card {
  /** Edits on this laptop that the cluster lacks. */
  unsaved: number;
}

const PRESSING: Record<string, string> = { "1": "Flash", "2": "Bulletin", "3": "Urgent" };
const AIMING_MILLIS = 1_500;

/** The rows of the desk. They keep still while somebody is reaching for one. */
export class StoryList {
  readonly element = element("ul", { class: "stories" });
  readonly #drawn = new Map<string, { item: HTMLElement; link: HTMLElement; shows: string }>();
  #aimingUntil = 0;
  #postponed: ReturnType<typeof setTimeout> | undefined;

  constructor() {
    for (const event of ["pointermove", "keydown"]) {
      this.element.addEventListener(event, () => {
        this.#aimingUntil = performance.now() + AIMING_MILLIS;
      });
    }
  }

  show(rows: Row[], searched: string): void {
    clearTimeout(this.#postponed);
    const waitMillis = this.#aimingUntil - performance.now();
    if (waitMillis > 0) {
      this.#postponed = setTimeout(() => this.show(rows, searched), waitMillis);
      return;
    }
    const focused = document.activeElement;
    const ids = new Set(rows.map(({ id }) => id));
    for (const [id, { item }] of this.#drawn) {
      if (ids.has(id)) continue;
      item.remove();
      this.#drawn.delete(id);
    }
    rows.forEach((row, index) => {
      const item = this.#draw(row, searched);
      const there = this.element.children[index] ?? null;
      if (there !== item) this.element.insertBefore(item, there);
    });
    // Moving a row takes the focus out of it.
    if (focused instanceof HTMLElement && this.element.contains(focused)) {
      focused.focus({ preventScroll: true });
    }
  }

  /** Somebody asked for other rows, so they need not wait. */
  release(): void {
    this.#aimingUntil = 0;
  }

  #draw(row: Row, searched: string): HTMLElement {
    const old = this.#drawn.get(row.id);
    const link = old?.link ?? element("a");
    link.setAttribute("href", storyAddress(row.id, searched));
    const item = old?.item ?? element("li", {}, link);
    const when = ago(row.changedAtMillis);
    const shows = JSON.stringify([{ ...row, changedAtMillis: when }, searched]);
    if (old?.shows !== shows) fill(link, ...contents(row, when, termsOf(searched)));
    this.#drawn.set(row.id, { item, link, shows });
    return item;
  }
}

function contents(row: Row, when: string, wanted: Set<string>): Child[] {
  const pressing = Object.hasOwn(PRESSING, row.urgency) && PRESSING[row.urgency];
  const headline = row.headline ? marked(row.headline, wanted) : ["Untitled"];
  return [
    element(
      "span",
      { class: "tags" },
      ...stateTags(row.wire),
      pressing && element("span", { class: "eyebrow pressing" }, pressing),
      element("span", { class: "eyebrow slug" }, ...marked(row.slug || row.id, wanted)),
      row.byline !== "" && element("span", { class: "remark" }, ...marked(row.byline, wanted)),
    ),
    element("span", { class: "when" }, when),
    element("strong", { dir: "auto", class: row.headline ? "" : "untitled" }, ...headline),
    element(
      "span",
      { class: "signs" },
      row.unsaved > 0 &&
        element("span", { class: "unsaved" }, `${count(row.unsaved, "edit")} not saved yet`),
      row.presentCount > 0 && present(row),
    ),
    element("span", { class: "opening", dir: "auto" }, ...marked(row.excerpt, wanted)),
  ];
}

function present({ present, presentCount }: Card): HTMLElement {
  const more = presentCount - present.length;
  const who = `Open by ${present.join(", ")}${more > 0 ? ` and ${count(more, "other")}` : ""}`;
  return element(
    "span",
    { class: "present", role: "img", "aria-label": who, title: who },
    ...present.map(avatar),
    more > 0 && element("span", { class: "remark" }, `+${more}`),
  );
}

function ago(millis: number): string {
  const minutes = Math.floor((Date.now() - millis) / 60_000);
  if (Math.abs(minutes) >= 60) return moment(millis);
  return minutes < 1 ? "Just now" : `${minutes} min ago`;
}
