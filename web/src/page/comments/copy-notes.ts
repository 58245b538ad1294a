/**
 * A paste, a drag, an undo, a restore and Keep all make new characters for old words. Each says which
 * deleted characters it copies, in a note that `copied-words.ts` reads. It names characters and not
 * comments, so it also serves a comment that has yet to arrive.
 */
import type { Extension, Transaction } from "@codemirror/state";
import { type Author, encodeComment, inAnnotations, type Story } from "../../laptop";
import { aroundEdit } from "../editor/story-binding";
import { returnedBy } from "../formatting/cuts";
import { copiedRuns, type Origin, originsIn, standingAmong, typedAgain } from "../origins";
import { pastedToken } from "./clipboard-token";

/** For the body's editor. */
export function copyNotes(story: Story): Extension {
  return aroundEdit.of((edit) => {
    const old = edit.docChanged ? originsOf(story, edit) : undefined;
    return {
      before() {},
      after() {
        if (!old?.some(({ first }) => first)) return;
        const made: ReturnType<typeof originsIn>[] = [];
        edit.changes.iterChangedRanges((_from, _to, from, to) => {
          if (from < to) made.push(originsIn(story, { from, to }));
        });
        noteCopies(story, old, made.flat());
      },
    };
  });
}

/** The story must not have the edit yet. */
function originsOf(story: Story, edit: Transaction): readonly Origin[] | undefined {
  if (edit.isUserEvent("input.paste")) return pastedToken(edit.startState)?.origins;
  if (!edit.isUserEvent("move"))
    return edit.annotation(typedAgain) ?? returnedBy(story, edit)?.origins;
  const dragged: Origin[][] = [];
  edit.changes.iterChangedRanges((from, to) => dragged.push(originsIn(story, { from, to })));
  return dragged.flat();
}

function noteCopies(story: Story, old: readonly Origin[], made: ReturnType<typeof originsIn>) {
  const author = made[0]?.first.author as Author;
  const steps = made.map(({ first, text }) => ({ offset: first.number, text }));
  for (const some of inAnnotations(copiedRuns(old, steps, standingAmong(story, old)))) {
    if (!story.hasRoomForMark) return;
    const number = some[0]?.offset ?? 0;
    const runs = some.map((run) => ({ ...run, offset: run.offset - number }));
    story.annotate(
      encodeComment({ kind: "copy", atMillis: Date.now(), first: { author, number }, runs }),
      false,
    );
  }
}
