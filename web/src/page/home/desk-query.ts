import { askCluster } from "../api";
import type { WireState } from "../wire-state";

/** One story, as `GET /api/stories` gives it. */
export interface Card {
  id: string;
  slug: string;
  headline: string;
  byline: string;
  urgency: string;
  excerpt: string;
  changedAtMillis: number;
  present: string[];
  presentCount: number;
  wire: WireState[];
}

export interface Listing {
  stories: Card[];
  partial: boolean;
}

export interface Question {
  words: string;
  mine: boolean;
  limit: number;
}

/** All pages share the answer to the plain list. Any other costs the cluster a round of its own. */
const SHARED_MILLIS = 1_000;
const OWN_MILLIS = 10_000;
const RETRY_MILLIS = 2_000;
const TIMEOUT_MILLIS = 5_000;

/** Keeps asking the cluster one question, while the page is in view. */
export class DeskQuery {
  readonly #listener: (listing: Listing | "unreachable") => void;
  #question: Question | undefined;
  #round = new AbortController();

  constructor(listener: (listing: Listing | "unreachable") => void) {
    this.#listener = listener;
    document.addEventListener("visibilitychange", () => this.follow(this.#question));
    addEventListener("online", () => this.follow(this.#question));
  }

  /** The listener hears no more of an earlier question. */
  follow(question: Question | undefined): void {
    this.#question = question;
    this.#round.abort();
    this.#round = new AbortController();
    if (question && !document.hidden) void this.#keepAsking(question, this.#round.signal);
  }

  async #keepAsking(question: Question, ended: AbortSignal): Promise<void> {
    const usualMillis = question.mine || question.words ? OWN_MILLIS : SHARED_MILLIS;
    while (!ended.aborted) {
      const listing = await ask(question, ended).catch(() => "unreachable" as const);
      if (ended.aborted) return;
      this.#listener(listing);
      const troubled = listing === "unreachable" || listing.partial;
      await new Promise((wake) => setTimeout(wake, troubled ? RETRY_MILLIS : usualMillis));
    }
  }
}

async function ask({ words, mine, limit }: Question, ended: AbortSignal): Promise<Listing> {
  const parameters = new URLSearchParams({ q: words, mine: String(mine), limit: String(limit) });
  const answer = await askCluster(`/api/stories?${parameters}`, {
    signal: AbortSignal.any([ended, AbortSignal.timeout(TIMEOUT_MILLIS)]),
  });
  if (!answer.ok) throw new Error(`The node said ${answer.status}`);
  return answer.json();
}
