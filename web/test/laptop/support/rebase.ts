import { vi } from "vitest";
import { LocalStory } from "../../../src/laptop/local-story";
import { Rebase } from "../../../src/laptop/rebase";
import { RebaseRecord } from "../../../src/laptop/rebase-record";
import { hasRetyped } from "../../../src/laptop/remake-author";
import type { Author, Id, Replica, Version } from "../../../src/text";
import type { Tab } from "./machine";

/**
 * `rebase` acts as if a node had said that a clone has used the ids of some unsaved steps: from the
 * first that can be made again, which a remake's own first step cannot.
 */
export async function openForRebases(tab: Tab) {
  const subscribing = vi.spyOn(LocalStory.prototype, "resubscribe");
  const editor = await tab.open("budget");
  const local = subscribing.mock.contexts.findLast(
    (it) => (it as LocalStory).replica === editor.story.replica,
  ) as LocalStory;
  subscribing.mockRestore();
  const rebase = () => {
    const { history } = local.replica;
    const step = [...local.unsavedEdits.unacknowledged()]
      .filter(([author]) => !hasRetyped(history, author))
      .map(([author, number]) => ({
        author,
        number: number + Number(local.stored.isRemake(author)),
      }))
      .find(({ author, number }) => number < history.count(author));
    if (step) local.onFork(step);
  };
  return { editor, local, rebase };
}

/** Rebases `replica` itself, and returns the record as a tab would read it from the log. */
export function rebaseInPlace(
  replica: Replica,
  fork: Id,
  unacknowledged: Version,
  successor: Author,
  epochSeconds: number,
): RebaseRecord {
  const { rebased, record } = new Rebase(replica, [fork], {
    unacknowledged,
    successor,
    epochSeconds,
  }).draft();
  replica.become(rebased);
  return RebaseRecord.read(record.toBytes(1));
}
