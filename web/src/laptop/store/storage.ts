import type { Member } from "../protocol/reply";
import type { Tallies } from "./unsaved-edits";

/** What is known of a story on this laptop without loading it. */
export interface StorySummary {
  id: string;
  slug: string;
  headline: string;
  /** About the first 200 characters. */
  opening: string;
  changedAtMillis: number;
  /** Steps typed here that no node is known to have acknowledged. */
  unsaved: number;
}

/** Heads a story's log. */
export interface Cover extends StorySummary {
  /** Drawn when the log is begun, so that a tab notices if storage was emptied under it. */
  edition: number;
  /** The number of the next entry. */
  next: number;
  /** The entries before this one have been compacted into one. */
  compactedBelow: number;
  tallies: Tallies;
  /** A tab that finds this raised has edits that the user has given up, and must not store them. */
  timesSetAside?: number;
}

/** One atomic change to a story's log. */
export interface Revision {
  cover: Cover;
  /** Entries with lower numbers are removed first. */
  removeBelow: number;
  /** Each entry is some standalone batches. */
  entries: { number: number; batches: readonly Uint8Array[] }[];
}

/**
 * Where one user's stories are kept on a laptop, shared by all of that user's tabs. Each story is a
 * log of numbered entries under a cover. A failure rejects the promise, and the next call tries anew.
 */
export interface Storage {
  /** The cover, and as of the same moment the batches of the entries from `from` on, in order. */
  read(story: string, from: number): Promise<{ cover: Cover | undefined; batches: Uint8Array[] }>;
  /** Makes the revision that `revise` gives for the present cover. Resolves once that is durable. */
  write(story: string, revise: (cover: Cover | undefined) => Revision | undefined): Promise<void>;
  covers(which: "all" | "unsaved"): Promise<Cover[]>;
  /** Has `listener` told of the stories that other tabs write to. A tab that crashes may not tell. */
  watch(listener: (story: string) => void): void;
  /** The nodes last heard of, for a start when the page's own node is down. */
  members(): Promise<Member[]>;
  rememberMembers(members: readonly Member[]): Promise<void>;
  close(): void;
}
