import type { Section } from "../../text";
import type { ClusterIdentity, Member } from "../protocol/reply";
import type { StoryState } from "../story-state";
import type { OwedRanges } from "./owed-steps";
import type { StepCounts } from "./unsaved-edits";

/** What is known of a story on this laptop without loading it. */
export interface StorySummary {
  id: string;
  slug: string;
  headline: string;
  /** An older header lacks these three. */
  state?: StoryState;
  urgency?: string;
  routing?: Record<"desk" | "assignee" | "language", string>;
  /** About the first 200 characters. */
  opening: string;
  changedAtMillis: number;
  /** Steps typed here that no node is known to have acknowledged. */
  unsaved: number;
}

/**
 * The header of a story's log. It is stored as it is, so its fields' names are part of the format.
 * Its `id` names a copy of the story: see `KnownClusters`.
 */
export interface LogHeader extends StorySummary {
  /** Drawn when the log is begun, so that a tab notices if storage was emptied under it. */
  edition: number;
  /** The number of the next entry. */
  next: number;
  /** The entries before this one have been compacted into one. */
  compactedBelow: number;
  /** How many steps of each local author are stored, and how many acknowledged. */
  tallies: StepCounts;
  /** How many steps of each of the user's authors the log has, typed here or sent by a node. */
  userSteps?: Record<string, number>;
  /** The cluster with which the story last caught up, by its tokens' name for it. */
  issuer?: string;
  /** The first cluster that it descends from by restores. If this is missing, it is its own. */
  deskId?: string;
  owed?: OwedRanges;
  leftOut?: LeftOut;
  /** A tab that finds this raised has edits that were given up or redone, and must not store them. */
  timesSetAside?: number;
  /** Set from when the copy is given up until it is written again. The header stays for `timesSetAside`. */
  isEmptied?: boolean;
  /** From this value on it was raised only by rebases, whose records the log has. */
  rebasedSince?: number;
  /** See `inheritedIn`. */
  inherited?: string[];
}

/**
 * The nonces of the authors whose steps a release up to 0.3.0 stored. It may have made them again on
 * another copy of this storage, under a random author that nothing can recognise.
 */
export function inheritedIn(header: LogHeader | undefined): string[] {
  return header?.inherited ?? Object.keys(header?.tallies ?? {});
}

/** Whether the copy may have steps that only another cluster has saved. */
export function isFromAnotherCluster(header: LogHeader, issuer: string): boolean {
  return (header.issuer ?? issuer) !== issuer;
}

/** Whether the copy has steps of the user's. */
export function hasUserSteps({ userSteps = {} }: LogHeader): boolean {
  return Object.keys(userSteps).length > 0;
}

/** Others' words that release 0.1 took out after a restore. This may be their last copy. */
export interface LeftOut {
  words: string;
  atMillis: number;
}

/** One atomic change to a story's log. */
export interface Revision {
  header: LogHeader;
  /** Entries with lower numbers are removed first. */
  removeBelow: number;
  /** Each entry is some standalone batches, and records of their `Receipts`. */
  entries: { number: number; batches: readonly Uint8Array[] }[];
}

/** Edits that a tab has kept apart, while its write to their log was held up. */
export interface SpareWrite {
  /** Names the tab and the story. */
  writer: string;
  number: number;
  /** It builds on the writer's from this number on. Release 0.3 built on all with its `timesSetAside`. */
  first?: number;
  /** That of the log which the edits belong to, if the tab has seen one. */
  edition?: number | undefined;
  /** As it would be if the log had been empty. */
  header: LogHeader;
  /** That of the log which the edits belong to. A tab that has never seen it may append to any. */
  timesSetAside: number | undefined;
  /** The tab could not read storage, so `header.id` may name an unrelated cluster's copy. */
  isUnread?: boolean;
  batches: readonly Uint8Array[];
  /** For the user, in case the edits never reach the log. */
  passages?: readonly SparePassage[];
}

/** How the text read around the position `at`. */
export interface SparePassage {
  section: Section;
  at: number;
  text: string;
}

/** The keys in one writer's spare writes, whose numbers are below `below`. */
export interface SpareKeys {
  writer: string;
  below: number;
  story: string;
  /** The story's slug, headline or id. */
  title: string;
  /** Whether they were found to fit no log, so that only the user can put them back. */
  isStranded: boolean;
  /** What was typed, as the text of a file. */
  readonly words: string;
}

/**
 * Where one user's stories are kept on a laptop, shared by all of that user's tabs. Each story is a
 * header and a log of numbered entries. A failure rejects the promise, and the next call tries
 * again.
 */
export interface Storage {
  /** The header and the batches of the entries from `from` on, in order, from one transaction. */
  read(
    story: string,
    from: number,
  ): Promise<{ header: LogHeader | undefined; batches: Uint8Array[] }>;
  /**
   * Writes what `revise` returns for the current header, and asks again if another tab writes first.
   * Resolves to the new header once that is durable.
   */
  write(
    story: string,
    revise: (header: LogHeader | undefined) => Revision | undefined,
  ): Promise<LogHeader | undefined>;
  keepSpareWrite(write: SpareWrite): Promise<void>;
  dropSpareWrites(writer: string, below: number): Promise<void>;
  /** Appends spare writes to their logs and drops them, unless they are stranded. The first use of a log does this too. */
  moveSpareWrites(isWanted: (writer: string) => boolean): Promise<void>;
  spareKeys(): Promise<SpareKeys[]>;
  headers(which: "all" | "unsaved"): Promise<LogHeader[]>;
  /**
   * Has `listener` told of the stories that other tabs write to. A tab that crashes may not tell.
   * With no story, any may have changed, as when the browser empties the storage.
   */
  watch(listener: (story?: string) => void): void;
  /** The nodes last heard of, for a start when the page's own node is down. */
  members(): Promise<Member[]>;
  rememberMembers(members: readonly Member[]): Promise<void>;
  /** Those that have been reached. */
  clusters(): Promise<ClusterIdentity[]>;
  rememberCluster(cluster: ClusterIdentity): Promise<void>;
  /** Hears that this laptop has closed a story. Storage in memory then drops its log, if all of that is saved. */
  release?(story: string): void;
  close(): void;
}
