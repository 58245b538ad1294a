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
  /** The words that a search has found, with the endings that they have here. */
  matched: string[];
  language: string;
  changedAtMillis: number;
  present: string[];
  presentCount: number;
  wire: WireState[];
  desk: string;
  assignee: string;
  restricted: boolean;
  embargo: string;
  /** Why it is under "For me". */
  why: string;
  unsentChanges: boolean;
}

export interface Listing {
  stories: StoryCard[];
  partial: boolean;
  /** Null on the last page. */
  cursor: string | null;
  /** Of all pages together, if that was asked for. */
  count: number | null;
}

/** A node has said that the query itself is wrong. */
export class BadQuery extends Error {}

export type Answer = Listing | BadQuery | "unreachable";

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
}

/**
 * Nodes share one answer to each list by state and urgency among all pages, so it is cheap to poll.
 * Any other query costs a scatter-gather of its own.
 */
const SHARED_POLL_MILLIS = 1_000;
const UNSHARED_POLL_MILLIS = 10_000;

const RETRY_MILLIS = 2_000;
const TIMEOUT_MILLIS = 5_000;

/** Polls the cluster with one query for the list of stories. */
export class ListPoller {
  readonly #listener: (answer: Answer) => void;

  #query: ListQuery | undefined;
  #round = new AbortController();
  #wake = () => {};

  constructor(listener: (answer: Answer) => void) {
    this.#listener = listener;
    document.addEventListener("visibilitychange", () => this.follow(this.#query));
    addEventListener("online", () => this.follow(this.#query));
  }

  /** Replaces the query, or stops polling. The listener gets no more answers to the earlier one. */
  follow(query: ListQuery | undefined): void {
    this.#query = query;
    this.#round.abort();
    this.#round = new AbortController();
    if (query && !document.hidden) void this.#keepAsking(query, this.#round.signal);
  }

  /** Asks again now, or as soon as the answer that is under way has come. */
  askNow(): void {
    this.#wake();
  }

  async #keepAsking(query: ListQuery, ended: AbortSignal): Promise<void> {
    const isFiltered = Object.keys(query.more).some((name) => name !== "count" && name !== "order");
    const usualMillis =
      query.mine || query.words || isFiltered ? UNSHARED_POLL_MILLIS : SHARED_POLL_MILLIS;

    let failures = 0;
    while (!ended.aborted) {
      const due = Promise.withResolvers<void>();
      this.#wake = due.resolve;
      const listing = await askForList(query, ended).catch((failure) =>
        failure instanceof BadQuery ? failure : ("unreachable" as const),
      );
      if (ended.aborted) return;
      this.#listener(listing);
      if (listing instanceof BadQuery) return;
      failures = listing === "unreachable" || listing.partial ? failures + 1 : 0;
      const periodMillis =
        failures > 0
          ? Math.min(retryMillis(failures), Math.max(usualMillis, RETRY_MILLIS))
          : usualMillis;
      setTimeout(due.resolve, untilNextPoll(query.more.desk, periodMillis));
      await due.promise;
    }
  }
}

/** It grows, or pages that all retried would keep a busy cluster busy. */
export function retryMillis(failures: number): number {
  return Math.min(failures * RETRY_MILLIS, UNSHARED_POLL_MILLIS);
}

/** A desk's editors poll at the same moments, so that the nodes can give them all one answer. Each desk has its own. */
export function untilNextPoll(desk: string | undefined, periodMillis: number): number {
  if (!desk) return periodMillis;
  const phase = [...desk].reduce((sum, it) => ((sum + it.charCodeAt(0)) * 7_919) % periodMillis, 0);
  return periodMillis - ((Date.now() + phase) % periodMillis);
}

export async function askForList(query: ListQuery, ended: AbortSignal): Promise<Listing> {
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
  if (answer.status === 400) throw new BadQuery((await answer.json()).detail);
  if (!answer.ok) throw new Error(`The node said ${answer.status}`);
  return answer.json();
}
