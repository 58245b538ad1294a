import { askCluster } from "../api";
import { element, say } from "../element";
import { count, quoted } from "../format";
import { retryMillis, type StoryCard, untilNextPoll } from "./list-poller";
import { inWaitingPlace } from "./waiting-places";

/** As `GET /api/ready` gives it. */
interface Queue {
  /** The latest, so a story that has just been handed in is among them. */
  stories: StoryCard[];
  partial: boolean;
  count: number;
  digest: number;
}

/** A hidden tab leaves the places for waiting at a node to those on screen. */
const HIDDEN_POLL_MILLIS = 5_000;
/** For a list on screen that finds no place. */
const POLL_MILLIS = 1_000;
/** A node answers within 15 s. */
const TIMEOUT_MILLIS = 20_000;

/**
 * Watches a desk's stories that are ready, whatever else the list is showing. It counts them on a badge
 * and in the tab's title, and names those that have become ready since the page opened.
 *
 * It goes on while hidden: an editor who is working in another tab sees this one's title.
 */
export class ReadyQueue {
  readonly badge = element("span", { class: "badge", hidden: "" });
  readonly news = element("p", { class: "ready-news", role: "status" });
  readonly #title = document.title;
  #round = new AbortController();
  readonly #onChange: () => void;
  #desk: string | undefined;
  #digest: number | undefined;
  #known: Set<string> | undefined;
  #announced: string[] = [];
  /** Older stories come into view when newer ones leave, and are no news. */
  #oldestMillis = 0;

  /** @param onChange is called when a story has joined or left the desk's queue */
  constructor(onChange: () => void) {
    this.#onChange = onChange;
    document.addEventListener("visibilitychange", () => this.askAgain());
  }

  /** @param name of a desk, or empty for all */
  follow(name: string): void {
    const desk = name.toLowerCase().normalize();
    if (desk === this.#desk) return;
    this.#desk = desk;
    this.#known = this.#digest = undefined;
    this.askAgain();
  }

  close(): void {
    this.#desk = undefined;
    this.#round.abort();
  }

  /** Gives up the request that is waiting, whose node may have gone silent. */
  askAgain(): void {
    this.#round.abort();
    this.#round = new AbortController();
    if (this.#desk !== undefined) void this.#keepAsking(this.#desk, this.#round.signal);
  }

  /** A request that does not wait goes first, and finds a node that answers. */
  async #keepAsking(desk: string, ended: AbortSignal): Promise<void> {
    let unlike: number | undefined;
    let failures = 0;
    while (!ended.aborted) {
      const queue = await nextAnswer(desk, unlike, ended).catch(() => "unreachable" as const);
      if (ended.aborted) return;
      this.#show(queue);
      failures = queue === "unreachable" || queue.partial ? failures + 1 : 0;
      unlike =
        queue === "unreachable" || queue.partial || document.hidden ? undefined : queue.digest;
      if (unlike !== undefined) continue;
      const periodMillis = document.hidden ? HIDDEN_POLL_MILLIS : retryMillis(failures);
      await new Promise((wake) => setTimeout(wake, untilNextPoll(desk, periodMillis)));
    }
  }

  #show(listing: Queue | "unreachable"): void {
    const total = listing === "unreachable" ? 0 : Math.max(listing.stories.length, listing.count);
    say(this.badge, String(total));
    this.badge.hidden = total === 0;
    document.title = total > 0 ? `(${total}) ${this.#title}` : this.#title;
    if (listing === "unreachable") return;
    if (this.#known && listing.digest !== this.#digest) this.#onChange();
    this.#digest = listing.digest;

    const { stories } = listing;
    const ids = stories.map(({ id }) => id);
    const fresh = stories
      .filter((it) => this.#known?.has(it.id) === false && it.changedAtMillis >= this.#oldestMillis)
      .map(({ id }) => id);
    this.#oldestMillis = total > stories.length ? (stories.at(-1)?.changedAtMillis ?? 0) : 0;
    // A story that a partial answer lacks may well be ready still, and must not be news again.
    this.#known = new Set(listing.partial ? [...(this.#known ?? []), ...ids] : ids);
    this.#announced = [...fresh, ...this.#announced.filter((id) => ids.includes(id))];
    const latest = stories.find(({ id }) => id === this.#announced[0]);
    const others = this.#announced.length - 1;
    const name = latest && (latest.headline || latest.slug || latest.id);
    const more = others > 0 ? `, and ${count(others, "other")}` : "";
    say(this.news, name ? `Just handed in: ${quoted(name)}${more}` : "");
  }
}

async function nextAnswer(
  desk: string,
  unlike: number | undefined,
  ended: AbortSignal,
): Promise<Queue> {
  if (unlike !== undefined) {
    const news = await inWaitingPlace(() => ask(desk, unlike, ended));
    if (news) return news;
    await new Promise((wake) => setTimeout(wake, untilNextPoll(desk, POLL_MILLIS)));
  }
  return ask(desk, undefined, ended);
}

async function ask(desk: string, unlike: number | undefined, ended: AbortSignal): Promise<Queue> {
  const answer = await askCluster(
    `/api/ready?${new URLSearchParams({ desk, unlike: String(unlike ?? "") })}`,
    {
      signal: AbortSignal.any([ended, AbortSignal.timeout(TIMEOUT_MILLIS)]),
      waits: unlike !== undefined,
    },
  );
  if (!answer.ok) throw new Error(`The node said ${answer.status}`);
  return answer.json();
}
