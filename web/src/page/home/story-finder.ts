import type { Laptop, StoryState, StorySummary } from "../../laptop";
import { button, element, fill, say } from "../element";
import { listed, sentence } from "../format";
import { icon } from "../icons";
import { ruledOutIn, termsOf, wantedIn } from "../search-terms";
import { throttle } from "../throttle";

import { DeskFilters } from "./desk-filters";
import { type Answer, BadQuery, type Listing, ListPoller } from "./list-poller";
import { ReadyQueue } from "./ready-queue";
import { SpikedMatches } from "./spiked-matches";
import { type Row, StoryList } from "./story-list";

const VIEWS = { all: "All", mine: "Mine", "for-me": "For me", laptop: "On this laptop" };
type View = keyof typeof VIEWS;

const STATES = { "": "Any state", ready: "Ready", draft: "Drafts", spiked: "Spiked" };
const URGENCIES = [
  ["", "Any urgency"],
  ["1", "Flashes"],
  ["2", "Bulletin or above"],
  ["3", "Urgent or above"],
  ["4", "Priority or above"],
  ["5", "Routine or above"],
] as const;

const PAGE = 50;
const MAX_ROWS = 200;
const TYPING_MILLIS = 250;

/**
 * The list of stories, with its search and its filters. The query is kept in the URL, so going back
 * from a story leads to the same list. With no cluster it shows this laptop's stories.
 */
export class StoryFinder {
  readonly element: HTMLElement;
  readonly #search = element("input", {
    type: "search",
    "aria-label": "Search all stories",
    placeholder: "Search words, or a “phrase”",
    maxlength: "200",
  });
  readonly #views = new Map<View, HTMLElement>();
  readonly #states = new Map<StoryState | "", HTMLElement>();
  readonly #urgency = element(
    "select",
    { "aria-label": "Urgency" },
    ...URGENCIES.map(([value, label]) => element("option", { value }, label)),
  );
  readonly #ready = new ReadyQueue(() => {
    // Or each hand-in of the whole agency would repeat everybody's own search.
    if (this.#filters.values.desk || this.#state === "ready") this.#listPoller.askNow();
  });
  readonly #spiked = new SpikedMatches(() => {
    this.#state = "spiked";
    this.#ask(PAGE);
  });
  /** Where the list had been scrolled to, if the user has come back to it. */
  #returnToY: number | undefined = history.state?.listY;
  readonly #caveat = element("p", { class: "caveat", role: "status" });
  readonly #list = new StoryList();
  readonly #foot = element(
    "div",
    { class: "finder-foot" },
    element("p", { class: "remark" }, "Looking…"),
  );
  readonly #more = button({ class: "button" }, () => this.#ask(this.#limit + PAGE), "Show more");
  readonly #listPoller = new ListPoller((listing) => {
    this.#listing = listing;
    this.#draw();
    if (typeof listing === "string" || listing instanceof BadQuery) return;
    const listed = listing.stories.map(({ id }) => id);
    const gone = this.#listedIds.filter((id) => !listed.includes(id));
    this.#listedIds = listed;
    if (gone.length > 0) this.#onUnlisted(gone);
  });
  readonly #onUnlisted: (ids: readonly string[]) => void;
  #listedIds: readonly string[] = [];
  readonly #filters: DeskFilters;
  readonly #total = element("p", { class: "remark" });
  readonly #next = button({ class: "button" }, () => this.#turnTo(this.#nextCursor), "Next page");
  readonly #first = button({ class: "button" }, () => this.#turnTo(""), "First page");
  #cursor = "";
  #nextCursor = "";
  readonly #laptop: Laptop;
  readonly #stopReadingLocal: () => void;
  #typing: ReturnType<typeof setTimeout> | undefined;
  #view: View;
  #state: StoryState | "";
  #words = "";
  #limit = PAGE;
  #listing: Answer | undefined;
  #local: StorySummary[] = [];

  /** @param onUnlisted hears of stories that the cluster's last answer had, and this one lacks */
  constructor(laptop: Laptop, onUnlisted: (ids: readonly string[]) => void) {
    this.#onUnlisted = onUnlisted;
    this.#laptop = laptop;
    const asked = new URLSearchParams(location.search);
    const view = asked.get("view") ?? "";
    this.#view = Object.hasOwn(VIEWS, view) ? (view as View) : "all";
    const state = asked.get("state") ?? "";
    this.#state = Object.hasOwn(STATES, state) ? (state as StoryState) : "";
    this.#urgency.value = URGENCIES.find(([value]) => value === asked.get("urgency"))?.[0] ?? "";
    this.#urgency.addEventListener("change", () => this.#ask(PAGE));
    this.#search.value = (asked.get("q") ?? "").slice(0, this.#search.maxLength);
    this.#filters = new DeskFilters(asked, () => this.#askAfter(TYPING_MILLIS));
    this.element = element(
      "section",
      { class: "finder", "aria-label": "Stories" },
      element("div", { class: "finder-bar" }, this.#viewButtons(), this.#searchForm()),
      element(
        "div",
        { class: "finder-bar filters" },
        this.#stateButtons(),
        this.#ready.news,
        element("span", { class: "last" }, this.#urgency, this.#filters.opener),
      ),
      this.#filters.element,
      this.#caveat,
      this.#list.element,
      this.#foot,
    );
    this.#list.element.addEventListener("click", () =>
      history.replaceState({ ...history.state, listY: this.element.parentElement?.scrollTop }, ""),
    );
    let { node } = laptop;
    const readLocal = async () => {
      if (node !== undefined && node !== laptop.node) this.#ready.askAgain();
      node = laptop.node;
      this.#local = await laptop.stories();
      this.#draw();
    };
    this.#stopReadingLocal = laptop.onStatus(throttle(100, readLocal));
    void readLocal();
    const limit = Number(asked.get("limit"));
    this.#ask(
      limit % PAGE === 0 && limit > 0 && limit <= MAX_ROWS ? limit : PAGE,
      asked.get("cursor") ?? "",
    );
  }

  focusFirstStory(): void {
    this.#list.focusFirst();
  }

  /** Stops all that it does in the background. */
  close(): void {
    clearTimeout(this.#typing);
    this.#stopReadingLocal();
    this.#listPoller.follow(undefined);
    this.#ready.close();
  }

  #viewButtons(): HTMLElement {
    for (const [view, label] of Object.entries(VIEWS) as [View, string][]) {
      const choose = () => {
        this.#view = view;
        this.#ask(PAGE);
      };
      this.#views.set(view, button({ class: "tool" }, choose, label));
    }
    return element("div", { role: "group", "aria-label": "Show" }, ...this.#views.values());
  }

  #stateButtons(): HTMLElement {
    for (const [state, label] of Object.entries(STATES) as [StoryState | "", string][]) {
      const choose = () => {
        this.#state = state;
        this.#ask(PAGE);
      };
      const badge = state === "ready" && this.#ready.badge;
      this.#states.set(state, button({ class: "tool" }, choose, label, badge));
    }
    return element("div", { role: "group", "aria-label": "State" }, ...this.#states.values());
  }

  #askAfter(millis: number): void {
    clearTimeout(this.#typing);
    this.#typing = setTimeout(() => this.#ask(PAGE), millis);
  }

  #turnTo(cursor: string): void {
    this.#ask(this.#limit, cursor);
    this.element.scrollIntoView();
  }

  #searchForm(): HTMLElement {
    this.#search.addEventListener("input", () => this.#askAfter(TYPING_MILLIS));
    this.#search.addEventListener("keydown", (event) => {
      if (event.key !== "ArrowDown" || event.isComposing) return;
      event.preventDefault();
      this.focusFirstStory();
    });
    const form = element("form", { role: "search" }, icon("find"), this.#search);
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#askAfter(0);
    });
    return form;
  }

  /** The rows on screen stay until the answer comes. */
  #ask(limit: number, cursor = ""): void {
    this.#cursor = cursor;
    this.#words = this.#search.value.trim().toWellFormed();
    this.#limit = limit;
    if (this.#listing !== "unreachable") this.#listing = undefined;
    const address = new URL("/", location.origin);
    if (this.#view !== "all") address.searchParams.set("view", this.#view);
    if (this.#words) address.searchParams.set("q", this.#words);
    const [state, urgency] = [this.#state, this.#urgency.value];
    if (state) address.searchParams.set("state", state);
    if (urgency) address.searchParams.set("urgency", urgency);
    const more: Record<string, string> = { ...this.#filters.values, ...(cursor && { cursor }) };
    for (const [name, value] of Object.entries(more)) address.searchParams.set(name, value);
    if (limit > PAGE) address.searchParams.set("limit", String(limit));
    history.replaceState(history.state, "", address);
    if (this.#view === "for-me") more["for-me"] = "true";
    // Counting every story of the agency, each second, would tell nobody anything.
    if (address.search !== "") more.count = "true";
    this.#ready.follow(more.desk ?? "");
    for (const [view, control] of this.#views) {
      control.setAttribute("aria-pressed", String(view === this.#view));
    }
    for (const [each, control] of this.#states) {
      control.setAttribute("aria-pressed", String(each === state));
    }
    const query = { words: this.#words, mine: this.#view === "mine", state, urgency, limit, more };
    this.#listPoller.follow(this.#view === "laptop" ? undefined : query);
    this.#spiked.follow(this.#view === "laptop" ? undefined : query);
    this.#list.release();
    this.#draw();
  }

  #draw(): void {
    const listing = this.#view === "laptop" ? "laptop" : this.#listing;
    if (listing === undefined) return;
    if (listing instanceof BadQuery) {
      say(this.#caveat, `The desk cannot use these filters. ${sentence(listing.message)}`);
      this.#list.show([], "");
      fill(this.#foot);
      return;
    }
    const rows = typeof listing === "string" ? this.#localRows() : this.#listedRows(listing);
    const unused = typeof listing === "string" ? this.#filtersOfDesk(["mine", "for-me"]) : [];
    const unfiltered =
      unused.length > 0
        ? `They are not filtered by ${listed(unused)}: only the desk can do that.`
        : "";
    const caveat =
      listing === "laptop" && unfiltered
        ? ON_LAPTOP
        : caveatFor(listing, this.#laptop.rejection !== undefined);
    say(this.#caveat, `${caveat} ${unfiltered}`.trim());
    this.#list.show(rows, wantedIn(this.#words));
    if (rows.length === 0) {
      fill(this.#foot, this.#nothing(typeof listing === "string"), this.#spiked.offer());
    } else if (typeof listing === "string") {
      fill(this.#foot);
    } else {
      this.#drawFoot(listing, rows);
    }
    if (this.#returnToY && rows.length > 0) {
      this.element.parentElement?.scrollTo(0, this.#returnToY);
      this.#returnToY = undefined;
    }
  }

  #drawFoot({ cursor, count: total, stories }: Listing, rows: Row[]): void {
    this.#nextCursor = cursor ?? "";
    this.#more.hidden = !cursor || this.#limit >= MAX_ROWS;
    this.#next.hidden = !cursor || this.#limit < MAX_ROWS;
    this.#first.hidden = !this.#cursor;
    const where = rows.length > stories.length ? "at the desk" : "in all";
    say(this.#total, total ? `${total.toLocaleString()} ${where}` : "");
    const spiked = this.#spiked.offer();
    // Filling it again would take the focus from a button.
    if (!this.#total.isConnected)
      fill(this.#foot, this.#total, this.#first, this.#more, this.#next, spiked);
  }

  /** The labels of the filters in use for which this laptop's own list lacks the facts. */
  #filtersOfDesk(views: View[]): string[] {
    return [
      ...(views.includes(this.#view) ? [VIEWS[this.#view]] : []),
      ...this.#filters.undecidedFor(this.#local),
    ];
  }

  /** The cluster's rows, after any others that have unsaved edits and are known to pass the filters. */
  #listedRows({ stories }: Listing): Row[] {
    const unsaved = new Map(this.#local.map((story) => [story.id, story.unsaved]));
    const ids = new Set(stories.map(({ id }) => id));
    const passing = this.#filtersOfDesk(["for-me"]).length > 0 ? [] : this.#localRows();
    const onlyHere = passing.filter((row) => row.unsaved > 0 && !ids.has(row.id));
    return [
      ...onlyHere,
      ...stories.map((card) => ({ ...card, unsaved: unsaved.get(card.id) ?? 0 })),
    ];
  }

  #localRows(): Row[] {
    const wanted = [...termsOf(wantedIn(this.#words))];
    const ruledOut = ruledOutIn(this.#words).map((phrase) => [...termsOf(phrase)]);
    const matches = ({ id, slug, headline, opening }: StorySummary) => {
      const words = termsOf([id, slug, headline, opening].join(" "));
      const hasAll = (terms: string[]) => terms.every((term) => words.has(term));
      return hasAll(wanted) && !ruledOut.some(hasAll);
    };
    return this.#filters
      .passing(this.#words ? this.#local.filter(matches) : this.#local)
      .toSorted((a, b) => b.changedAtMillis - a.changedAtMillis)
      .map(({ opening, ...story }) => ({ ...UNKNOWN_HERE, ...story, excerpt: opening }))
      .filter((row) => this.#passesFilters(row));
  }

  /** Unsaved edits are never hidden by a spike, or their writer would not know of them. */
  #passesFilters({ state, urgency, unsaved }: Row): boolean {
    const least = this.#urgency.value;
    if (least && !(/^[1-9]$/.test(urgency) && urgency <= least)) return false;
    return this.#state ? state === this.#state : state !== "spiked" || unsaved > 0;
  }

  #nothing(local: boolean): HTMLElement {
    const [title, hint] = this.#words
      ? NOTHING[local ? "localSearch" : "search"]
      : NOTHING[
          this.#state || this.#urgency.value || Object.keys(this.#filters.values).length > 0
            ? "filter"
            : local
              ? "laptop"
              : this.#view
        ];
    return element(
      "div",
      { class: "nothing-yet" },
      element("h2", {}, title),
      element("p", {}, hint),
    );
  }
}

const UNKNOWN_HERE = {
  byline: "",
  embargo: "",
  why: "",
  matched: [],
  language: "",
  urgency: "",
  state: "draft" as StoryState,
  present: [],
  presentCount: 0,
  unsentChanges: false,
  wire: [],
  desk: "",
  assignee: "",
  restricted: false,
};

const NOTHING = {
  all: ["No stories yet", "Start one, and send its address to a colleague to write together."],
  "for-me": [
    "Nothing for you",
    "Assignments, mentions, replies and returned copy are listed here.",
  ],
  mine: ["None of yours yet", "Every story that you write in will be listed here."],
  laptop: [
    "No stories on this laptop",
    "Every story that you open stays here, for when there is no network.",
  ],
  filter: ["Nothing here", "No story passes these filters."],
  search: ["No story matches", "A story must have all of these words, each of them whole."],
  localSearch: ["No story matches", "On this laptop, only headlines and openings are searched."],
} as const;

const ON_LAPTOP = "These are the stories on this laptop.";

function caveatFor(listing: Listing | "unreachable" | "laptop", isSignedOut: boolean): string {
  if (listing === "laptop") return "";
  if (listing === "unreachable") {
    return `${isSignedOut ? "You are signed out" : "The desk cannot be reached"}. ${ON_LAPTOP}`;
  }
  return listing.partial
    ? "Some stories may be missing: part of the cluster is out of reach, or catching up."
    : "";
}
