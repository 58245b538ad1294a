import { mayBeLanguage } from "../../laptop";
import { avatar } from "../avatar";
import { type Child, element, fill } from "../element";
import { readEmbargo, zonedTime } from "../embargo";
import { count, moment } from "../format";
import { keepButton } from "../offline/keep-button";
import { termOf, termsOf } from "../search-terms";
import { stateTag } from "../state-tag";
import { storyAddress } from "../urls";
import { stateTags } from "../wire-state";
import type { StoryCard } from "./list-poller";
import { highlightTerms } from "./search-highlight";

export interface Row extends StoryCard {
  /** Edits on this laptop that the cluster lacks. */
  unsaved: number;
}

const PRESSING: Record<string, string> = { "1": "Flash", "2": "Bulletin", "3": "Urgent" };
const REASONS: Record<string, string> = {
  returned: "Sent back to you",
  answered: "A reply to you",
  assigned: "Assigned to you",
  mentioned: "Mentions you",
};
const FREEZE_MILLIS = 1_500;

/**
 * The rows of the story list. They do not move for 1.5 s after the pointer or a key was used on them, so
 * that nobody opens the wrong story.
 */
export class StoryList {
  readonly element = element("ul", { class: "stories" });
  readonly #drawn = new Map<string, { item: HTMLElement; link: HTMLElement; shows: string }>();
  #frozenUntilMillis = 0;
  #postponed: ReturnType<typeof setTimeout> | undefined;

  constructor() {
    for (const event of ["pointermove", "keydown"]) {
      this.element.addEventListener(event, () => {
        this.#frozenUntilMillis = performance.now() + FREEZE_MILLIS;
      });
    }
    this.element.addEventListener("keydown", (event) => {
      const row = (event.target as Element).closest("li");
      const next = { ArrowDown: row?.nextElementSibling, ArrowUp: row?.previousElementSibling };
      const link = next[event.key as keyof typeof next]?.querySelector("a");
      if (link) event.preventDefault();
      link?.focus();
    });
  }

  focusFirst(): void {
    this.#frozenUntilMillis = performance.now() + FREEZE_MILLIS;
    this.element.querySelector("a")?.focus();
  }

  show(rows: Row[], searched: string): void {
    clearTimeout(this.#postponed);
    const waitMillis = this.#frozenUntilMillis - performance.now();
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

  /** Lets the rows change at once, because the user asked for different ones. */
  release(): void {
    this.#frozenUntilMillis = 0;
  }

  #draw(row: Row, typed: string): HTMLElement {
    // This page knows only English endings.
    const known = termsOf(typed);
    const searched = [typed, ...row.matched.filter((it) => !known.has(termOf(it)))].join(" ");
    const old = this.#drawn.get(row.id);
    const link = old?.link ?? element("a");
    link.setAttribute("href", storyAddress(row.id, searched));
    const item = old?.item ?? element("li", {}, link, keepButton(row.id));
    const when = ago(row.changedAtMillis);
    const shows = JSON.stringify([
      { ...row, changedAtMillis: when, embargo: embargoOf(row) },
      searched,
    ]);
    if (old?.shows !== shows) fill(link, ...contents(row, when, termsOf(searched)));
    this.#drawn.set(row.id, { item, link, shows });
    return item;
  }
}

function contents(row: Row, when: string, wanted: Set<string>): Child[] {
  const pressing = Object.hasOwn(PRESSING, row.urgency) && PRESSING[row.urgency];
  const embargo = embargoOf(row);
  const headline = row.headline ? highlightTerms(row.headline, wanted) : ["Untitled"];
  const prose = {
    dir: "auto",
    ...(mayBeLanguage(row.language) && row.language && { lang: row.language }),
  };
  return [
    element(
      "span",
      { class: "tags" },
      row.why !== "" && element("span", { class: "why" }, REASONS[row.why]),
      stateTag(row.state),
      ...stateTags(row.wire, row.unsentChanges),
      embargo && element("span", { class: "until" }, embargo),
      pressing && element("span", { class: "eyebrow pressing" }, pressing),
      element(
        "span",
        { class: row.slug ? "eyebrow slug" : "eyebrow slug id" },
        ...highlightTerms(row.slug || row.id, wanted),
      ),
      row.restricted && element("span", { class: "eyebrow pressing" }, "Restricted"),
      row.desk !== "" && element("span", { class: "eyebrow" }, row.desk),
      row.assignee !== "" && element("span", { class: "remark" }, `For ${row.assignee}`),
      row.byline !== "" &&
        element("span", { class: "remark by" }, ...highlightTerms(row.byline, wanted)),
    ),
    element("span", { class: "when" }, when),
    element("strong", { ...prose, class: row.headline ? "" : "untitled" }, ...headline),
    element(
      "span",
      { class: "signs" },
      row.unsaved > 0 &&
        element("span", { class: "unsaved" }, `${count(row.unsaved, "edit")} not saved yet`),
      row.presentCount > 0 && present(row),
    ),
    element("span", { ...prose, class: "opening" }, ...highlightTerms(row.excerpt, wanted)),
  ];
}

function embargoOf({ embargo }: Row): string | undefined {
  const read = readEmbargo(embargo);
  if (read.kind !== "time" || read.date.getTime() <= Date.now()) return undefined;
  return `Embargo until ${zonedTime(read.date)}`;
}

function present({ present, presentCount }: StoryCard): HTMLElement {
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
