import { invertedEffects } from "@codemirror/commands";
import { type Extension, StateEffect, Transaction } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import type { Story, Version } from "../../laptop";
import { beforeEdit } from "./story-binding";

/** Keys that come closer together than this make one undo step, so they can share a version. */
const UNDO_STEP_MILLIS = 500;

/** What the story had just before an edit. It is filled in when the edit reaches the story. */
interface Moment {
  version?: Version;
}

const madeAt = StateEffect.define<Moment>();

/** What the story had when the step began that a transaction reverses, if it reverses one that changed words. */
export function versionBefore({ effects }: Transaction): Version | undefined {
  // A step has the effects of its latest edit first.
  return effects.findLast((effect) => effect.is(madeAt))?.value.version;
}

/** Keeps each edit's moment with it in the undo history. */
export function moments(story: Story): Extension {
  const byEdit = new WeakMap<Transaction, Moment>();
  const momentOf = (edit: Transaction) => {
    const moment = byEdit.get(edit) ?? {};
    byEdit.set(edit, moment);
    return moment;
  };
  let last: { version: Version; keyMillis: number } | undefined;
  return [
    invertedEffects.of((edit) => (edit.docChanged ? [madeAt.of(momentOf(edit))] : [])),
    beforeEdit.of((edit) => {
      const isKey = edit.isUserEvent("input.type");
      const millis = edit.annotation(Transaction.time) ?? 0;
      const goesOn = isKey && last && millis - last.keyMillis < UNDO_STEP_MILLIS;
      const version = (goesOn && last?.version) || story.counts();
      last = isKey ? { version, keyMillis: millis } : undefined;
      momentOf(edit).version = version;
    }),
    EditorView.updateListener.of(({ transactions }) => {
      if (transactions.some((each) => each.isUserEvent("select"))) last = undefined;
    }),
  ];
}
