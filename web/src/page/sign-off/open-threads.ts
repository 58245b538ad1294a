import type { Story } from "../../laptop";
import { brief, describeChange } from "../comments/described-change";
import type { Thread } from "../comments/thread";
import { Threads } from "../comments/threads";
import { element, fill } from "../element";
import { count, listed } from "../format";
import { throttle } from "../throttle";
import { warning } from "./warning";

const MAX_LISTED = 50;
const REFRESH_MILLIS = 250;

/** Lists the suggestions and comments that nobody has settled, as they come. One may say "do not send". */
export class OpenThreads {
  readonly element = element("div");
  readonly close: () => void;
  readonly #threads: Threads;
  #known: string[];

  constructor(story: Story) {
    this.#threads = new Threads(story);
    this.close = story.onArrival(
      throttle(REFRESH_MILLIS, () => this.#threads.isRead || this.#refresh()),
    );
    this.#known = this.#refresh();
  }

  /** Whether any has come, or been answered, since this was made or last asked. */
  takeNews(): boolean {
    const known = new Set(this.#known);
    this.#known = this.#refresh();
    return this.#known.some((key) => !known.has(key));
  }

  #refresh(): string[] {
    this.#threads.read(Infinity);
    const open = this.#threads.inTurn("open");
    fill(this.element, listOf(open));
    this.element.hidden = open.length === 0;
    return open.map(({ comment, replyCount }) => `${comment.key} ${replyCount}`);
  }
}

function listOf(open: readonly Thread[]): HTMLElement | undefined {
  if (open.length === 0) return undefined;
  const suggestions = open.filter(({ isSuggestion }) => isSuggestion).length;
  const counts = [
    count(suggestions, "open suggestion"),
    count(open.length - suggestions, "open comment"),
  ];
  const rows = open.slice(0, MAX_LISTED).map((thread) => element("li", {}, describe(thread)));
  return warning(
    `${listed(counts.filter((words) => !words.startsWith("0")))}.`,
    "Nothing in them will go out.",
    element("ul", { class: "open-threads", tabindex: "0", "aria-label": "Still open" }, ...rows),
  );
}

function describe({ comment: { user, text }, isSuggestion, parts, replies }: Thread): string {
  if (!isSuggestion) return `${user}: ${brief(text)}`;
  if (parts.length === 0) {
    const last = replies.findLast((reply) => reply.text !== "");
    return `${user} withdrew a suggestion${last ? `, to which ${last.user} replied ${brief(last.text)}` : ""}`;
  }
  return `${user} would ${describeChange(parts)}`;
}
