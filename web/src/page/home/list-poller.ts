import type { StoryState } from "../../laptop";
import { askCluster } from "../api";
import type { WireState } from "../wire-state";

/** One story, as `GET /api/stories` gives it. */
export interface StoryCard {
  id: string;
  slug: string;
  headline: string;
  byline: string;
  urgency: string;
  state: StoryState;
  excerpt: string;
  changedAtMillis: number;
  present: string[];
  presentCount: number;
  wire: WireState[];
  desk: string;
  assignee: string;
  restricted: boolean;
  unsentChanges: boolean;
}

export interface Listing {
  stories: StoryCard[];
  partial: boolean;
  /** Null on the last page. */
  cursor: string | null;
  /** Of all pages together, if that was asked for. */
  count: number | null;
  /** In a counted list of ready stories: what changes whenever a desk's do. */
  desks: Record<string, { digest: number }>;
}

export interface ListQuery {
  words: string;
  mine: boolean;
  /** Empty for any story that is not spiked. */
  state: StoryState | "";
  /** The least urgent that is wanted, or empty for any story. */
  urgency: string;
  limit: number;
  /** Any other parameters of `GET /api/stories`. */
  more: Record<string, string>;
  /** The desk whose editors this is polled together with, if not the one that it asks for. */
  inStepWith?: string;
}

/**
 * Nodes share one answer to each list by state and urgency among all pages, so it is cheap to poll.
 * Any other query costs a scatter-gather of its own.
 */
const SHARED_POLL_MILLIS = 1_000;
const UNSHARED_POLL_MILLIS = 10_000;
const HIDDEN_POLL_MILLIS = 5_000;
const RETRY_MILLIS = 2_000;
const TIMEOUT_MILLIS = 5_000;

/** Polls the cluster with one query for the list of stories. */
export class ListPoller {
  readonly #listener: (listing: Listing | "unreachable") => void;
  readonly #whileHidden: "slow" | "stop";
  #query: ListQuery | undefined;
  #round = new AbortController();
  #wake = () => {};

  constructor(whileHidden: "slow" | "stop", listener: (listing: Listing | "unreachable") => void) {
    this.#whileHidden = whileHidden;
    this.#listener = listener;
    document.addEventListener("visibilitychange", () => this.follow(this.#query));
    addEventListener("online", () => this.follow(this.#query));
  }

  /** Replaces the query, or stops polling. The listener gets no more answers to the earlier one. */
  follow(query: ListQuery | undefined): void {
    this.#query = query;
    this.#round.abort();
    this.#round = new AbortController();
    const isStopped = document.hidden && this.#whileHidden === "stop";
    if (query && !isStopped) void this.#keepAsking(query, this.#round.signal);
  }

  /** Cuts short the wait for the next poll. */
  askNow(): void {
    this.#wake();
  }

  async #keepAsking(query: ListQuery, ended: AbortSignal): Promise<void> {
    const isFiltered = Object.keys(query.more).some((name) => name !== "count" && name !== "order");
    const visibleMillis =
      query.mine || query.words || isFiltered ? UNSHARED_POLL_MILLIS : SHARED_POLL_MILLIS;
    const usualMillis = Math.max(visibleMillis, document.hidden ? HIDDEN_POLL_MILLIS : 0);
    while (!ended.aborted) {
      const listing = await ask(query, ended).catch(() => "unreachable" as const);
      if (ended.aborted) return;
      this.#listener(listing);
      const troubled = listing === "unreachable" || listing.partial;
      await new Promise<void>((wake) => {
        this.#wake = wake;
        setTimeout(wake, troubled ? RETRY_MILLIS : untilNextPoll(query, usualMillis));
      });
    }
  }
}

/** A desk's editors poll at the same moments, so that the nodes can give them all one answer. Each desk has its own. */
function untilNextPoll(query: ListQuery, periodMillis: number): number {
  const desk = query.inStepWith ?? query.more.desk;
  if (!desk) return periodMillis;
  const phase = [...desk].reduce((sum, it) => ((sum + it.charCodeAt(0)) * 7_919) % periodMillis, 0);
  return periodMillis - ((Date.now() + phase) % periodMillis);
}

async function ask(query: ListQuery, ended: AbortSignal): Promise<Listing> {
  const { words, mine, state, urgency, limit, more } = query;
  const parameters = new URLSearchParams({
    q: words,
    mine: String(mine),
    limit: String(limit),
    ...more,
  });
  if (state) parameters.set("state", state);
  if (urgency) parameters.set("urgency", urgency);
  const answer = await askCluster(`/api/stories?${parameters}`, {
    signal: AbortSignal.any([ended, AbortSignal.timeout(TIMEOUT_MILLIS)]),
  });
  if (!answer.ok) throw new Error(`The node said ${answer.status}`);
  return answer.json();
}
