import { count } from "../format";

export interface SaveFacts {
  unsaved: number;
  /** How many of the unsaved edits are not yet in the browser's storage. */
  unstored: number;
  /** Whether the cluster has all of the unsaved edits, so that only this laptop's storage lacks them. */
  allAcknowledged: boolean;
  connected: boolean;
  signedOut: boolean;
  isDenied: boolean;
  storageFailed: boolean;
  /** Storage cannot be read, so it may hold unsaved edits that are not counted here. */
  isUnread: boolean;
  /** Another tab has stored edits to this story that are not in this copy. */
  hasSpareKeys: boolean;
  live: boolean;
  /** Nobody has written in it, so the cluster has no such story. */
  isBlank: boolean;
  /** The embargo's field shows a time that is in no edit yet. */
  isEmbargoUnentered: boolean;
  refusal: { retryable: boolean; reason: string } | undefined;
  /** Nothing has been acknowledged for some seconds, though edits are waiting. */
  overdue: boolean;
}

export interface SaveState {
  kind: "saved" | "blank" | "busy" | "offline" | "failed";
  words: string;
}

/**
 * What to tell the user. It is "Saved" only if every edit is known to be acknowledged and the story is live.
 */
export function saveState(facts: SaveFacts): SaveState {
  const waiting = facts.unsaved > 0 ? `, ${describeUnsaved(facts)}` : "";
  if (facts.signedOut) return { kind: "failed", words: `Signed out${waiting}` };
  if (facts.isDenied) return { kind: "failed", words: `No access${waiting}` };
  if (waiting && facts.refusal?.retryable === false) {
    return { kind: "failed", words: `Not saved: ${facts.refusal.reason}` };
  }
  if (waiting && facts.storageFailed && facts.allAcknowledged) {
    return { kind: "failed", words: "At the desk, but not on this laptop" };
  }
  if (waiting && facts.storageFailed) return { kind: "failed", words: `Not saved${waiting}` };
  if (facts.isUnread) {
    return { kind: "failed", words: "Edits may be missing: this laptop’s copy cannot be read" };
  }
  if (facts.hasSpareKeys && !waiting) {
    return { kind: "offline", words: "Another tab’s edits are missing here" };
  }
  if (!facts.connected) {
    return { kind: "offline", words: `Offline${waiting || ", this copy may be old"}` };
  }
  if (waiting && facts.refusal) {
    return { kind: "offline", words: `Saving is delayed: ${facts.refusal.reason}` };
  }
  if (!facts.live && facts.refusal?.retryable) {
    return { kind: "offline", words: `This copy may be old: ${facts.refusal.reason}` };
  }
  if (waiting && facts.overdue) return { kind: "offline", words: `Still saving${waiting}` };
  if (waiting) return { kind: "busy", words: "Saving" };
  if (!facts.live) return { kind: "busy", words: "Catching up" };
  if (facts.isEmbargoUnentered) return { kind: "offline", words: "Embargo not entered yet" };
  return facts.isBlank
    ? { kind: "blank", words: "Nothing written" }
    : { kind: "saved", words: "Saved" };
}

function describeUnsaved({ unsaved, unstored, storageFailed }: SaveFacts): string {
  if (storageFailed) return `${count(unsaved, "edit")} in this tab only`;
  return `${count(Math.max(0, unsaved - unstored), "edit")} on this laptop`;
}
