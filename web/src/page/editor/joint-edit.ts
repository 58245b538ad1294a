import {
  Annotation,
  type ChangeSet,
  type EditorState,
  Facet,
  type Text,
  type Transaction,
} from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import { SECTIONS, type Section, type Story } from "../../laptop";
import type { Range } from "../anchored-range";
import type { Styles } from "../formatting/patches";
import type { Origin } from "../origins";
import type { SectionViews } from "./editor";
import { vetoOn } from "./story-binding";
import { isEdit } from "./undo";

/** On a transaction that suggests these changes, in place of making them. */
export const divertedChanges = Annotation.define<ChangeSet>();

/** The text that the user is editing while Suggest is on, which has their suggestions made. */
export interface WantedText {
  readonly doc: Text;
  readonly styles: Styles;
  /** Undefined if it has only a part of some struck-out words. */
  readonly selection: Range | undefined;
  selectedOrigins(): Origin[];
  replaceAll(changes: (Range & { insert: string })[]): Transaction;
}

export const wantedText = Facet.define<(state: EditorState) => WantedText | undefined>();

/**
 * Changes the body, the headline and the note as one edit, which colleagues see whole.
 *
 * @returns why nothing was changed, if the edit is too large or not allowed
 */
export function editTogether(
  story: Story,
  views: SectionViews,
  edit: (view: EditorView, section: Section) => Transaction,
): string | undefined {
  const parts = SECTIONS.map((section) => ({
    section,
    transaction: edit(views[section], section),
  })).filter(({ transaction }) => isEdit(transaction) || transaction.annotation(divertedChanges));
  for (const { transaction } of parts) {
    const veto = isEdit(transaction) ? vetoOn(transaction.startState) : undefined;
    if (veto !== undefined) return veto;
  }
  const sizes: { section: Section; from: number; to: number; inserted: number }[] = [];
  for (const { section, transaction } of parts)
    transaction.changes.iterChangedRanges((from, to, start, end) =>
      sizes.push({ section, from, to, inserted: end - start }),
    );
  const excess = story.excessOf(sizes);
  if (excess === undefined && parts.length > 0)
    story.transact(() => {
      for (const { section, transaction } of parts) views[section].dispatch(transaction);
    });
  return excess;
}
