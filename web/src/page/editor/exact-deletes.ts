import {
  Annotation,
  ChangeSet,
  EditorState,
  type Extension,
  Facet,
  Prec,
  Text,
  Transaction,
  type TransactionSpec,
} from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import type { AttributedText, Author, FormattedText, Span, Step, Story } from "../../laptop";
import { formattedAs } from "../formatting/edit-plan";
import { copyOf, putOnClipboard } from "../formatting/formatted-copy";
import { RecentArrivals } from "../recent-arrivals";
import { READING_MILLIS } from "../review/reading-delay";
import { CaretSurroundings } from "./caret-surroundings";
import { beforeEdit } from "./story-binding";
import { readFinalSelection } from "./unreported-selection";

interface Range {
  readonly from: number;
  readonly to: number;
}

interface Replacement extends Range {
  readonly insert: Text;
}

/** For each author, the first step that the user has not seen, or Infinity. */
type FirstUnseen = (author: Author) => number;

/** On an edit whose place was chosen before some steps arrived. It says which, for the review. */
export const chosenBefore = Annotation.define<(step: Step) => boolean>();

/** On an edit whose maker has itself made sure that the user chose all that it deletes. */
export const alreadyChosen = Annotation.define<true>();

export const CHANGED = "A colleague has just changed those words. Look at them, and try again.";

const WORDS_KEPT = [
  "Some words were kept.",
  "They were too new to be part of your selection. Read the passage again.",
] as const;
const SELECTION_GONE = [
  "Your selection had changed.",
  "A colleague had deleted or replaced those words, so yours replace nothing. Read the passage again.",
] as const;
const MATCHES_KEPT = [
  "Some matches were left.",
  "A colleague had just changed them. The rest were replaced.",
] as const;

const unreadChanges = Facet.define<(range: Range) => boolean>();

/** For a command that deletes what is not selected: whether the user may not have read those characters. */
export function hasUnreadChange(state: EditorState, range: Range): boolean {
  return range.from < range.to && state.facet(unreadChanges).some((isIn) => isIn(range));
}

/**
 * An action deletes only characters that its user had seen and chosen (promise 8). CodeMirror
 * deletes by position, and colleagues' edits change what is at a position, so every edit passes
 * through here, whichever key, menu or keyboard made it.
 *
 * - Placing the caret, or selecting, shows that the user has read what has been on the screen for a
 *   second. Nobody can have read what came later.
 * - A selection is the characters that it held when it was made, however long ago, once they have
 *   been on the screen for a second. The rest stays, just as if it had arrived after the delete, and
 *   the user is told. Moving its end chooses what it holds, but for what has arrived in the last 3 s.
 * - What was named, and not aimed at, needs no time to be read: a match that was searched for,
 *   and positions that a script gives. If it takes words of the last second, a card opens.
 * - Any other change is left out if its characters changed in the last 3 s, unless the user has
 *   read them since. That covers Backspace, word deletes, corrections and Replace all.
 *   A colleague's delete on the caret's other side is no such change.
 * - A dragged passage moves only if it still reads as it did when it was picked up.
 *
 * Undo and redo skip all filters. They delete only the characters of the edit that they reverse.
 */
export function exactDeletes(
  story: Story,
  onRefused: (reason: string) => void,
  onSpared: (what: string, why: string) => void,
): Extension {
  const onWordsKept = () => onSpared(...WORDS_KEPT);
  const recent = new RecentArrivals(story);
  /** The user has read what had arrived by then. */
  let readMillis = -Infinity;
  const firstTooRecent: FirstUnseen = (author) => recent.firstAfter(author, readMillis);
  const onLook = () => {
    readMillis = Math.max(readMillis, performance.now() - READING_MILLIS);
  };
  const surroundings = new CaretSurroundings(
    story,
    ({ author, step }) => step >= firstTooRecent(author),
  );

  /** While a selection stands, each author's first step since the user made it. */
  let sinceSelected: Map<Author, number> | undefined;
  let isSelectionNamed = false;
  /** Whether no key or press made the selection, and no key has followed it. */
  let isHandsOff = false;
  story.onShown((edits) => {
    for (const { author, number } of edits)
      if (sinceSelected && !sinceSelected.has(author)) sinceSelected.set(author, number);
  });

  /** Which steps the selection does not cover, if they have changed anything in it. */
  const unchosenIn = ({ selection }: EditorState): FirstUnseen | undefined => {
    if (!sinceSelected) return undefined;
    const readBy = isSelectionNamed ? Infinity : performance.now() - READING_MILLIS;
    const firsts = recent.firstOfEachAfter(readBy);
    for (const [author, step] of sinceSelected)
      firsts.set(author, Math.min(step, firsts.get(author) ?? Infinity));
    const firstUnchosen: FirstUnseen = (author) => firsts.get(author) ?? Infinity;
    return firsts.size > 0 && hasChanged(story, selection.main, firstUnchosen)
      ? firstUnchosen
      : undefined;
  };

  const onSelected = (transaction: Transaction) => {
    const { startState, newSelection, docChanged } = transaction;
    const { anchor, empty } = newSelection.main;
    const isExtended =
      !docChanged && !isNamed(transaction) && anchor === startState.selection.main.anchor;
    const unread = new Map<Author, number>();
    for (const [author, step] of (isExtended && sinceSelected) || []) {
      const first = Math.max(step, recent.firstAfter(author, -Infinity));
      if (first < Infinity) unread.set(author, first);
    }
    sinceSelected = empty ? undefined : unread;
    isSelectionNamed = isNamed(transaction);
    isHandsOff = globalThis.event?.type !== "keydown" && !transaction.isUserEvent("select.pointer");
  };

  const refuse = (reason: string) => {
    onRefused(reason);
    return [];
  };

  const filter = (transaction: Transaction): TransactionSpec | TransactionSpec[] => {
    if (!transaction.docChanged || transaction.annotation(alreadyChosen)) return transaction;
    const changes: Replacement[] = [];
    transaction.changes.iterChanges(
      (from, to, _from, _to, insert) => changes.push({ from, to, insert }),
      transaction.isUserEvent("input.replace"),
    );
    if (transaction.isUserEvent("move.drop"))
      return keepsItsWords(transaction.startState, changes) ? transaction : refuse(CHANGED);

    const selected = transaction.startState.selection.main;
    const firstUnchosen = unchosenIn(transaction.startState);
    const [only] = changes.length === 1 && !transaction.isUserEvent("input.replace") ? changes : [];
    if (only && selected.empty && only.from === only.to && only.to === selected.to && firstUnchosen)
      onSpared(...SELECTION_GONE);
    if (
      only &&
      firstUnchosen &&
      transaction.isUserEvent("input.paste") &&
      joinsFigures(story, only, firstUnchosen)
    )
      return refuse(CHANGED);
    if (only && selected.from <= only.from && only.to <= selected.to)
      return firstUnchosen
        ? sparing(
            story,
            transaction.annotation(Transaction.userEvent),
            only,
            firstUnchosen,
            onWordsKept,
            transaction.annotation(formattedAs),
          )
        : transaction;
    if (sinceSelected && selected.empty && only && only.from < only.to) {
      onRefused("A colleague has already deleted the words that you had selected.");
      // The user can now see that there is only a caret. Words that come later must not reopen it.
      return { selection: selected, userEvent: "delete.selection" };
    }

    const isSafe = (change: Range) => {
      const overlaps = change.from < selected.to && change.to > selected.from;
      if (overlaps && firstUnchosen && hasChanged(story, change, firstUnchosen)) return false;
      if (change.from === change.to || isNamed(transaction)) return true;
      const { head } = selected;
      if (!only || !selected.empty || (head !== change.from && head !== change.to))
        return !hasChanged(story, change, firstTooRecent);
      const visible = story
        .stretches(change.from, change.to, () => true)
        .filter(({ length }) => length > 0);
      return (
        !hasChanged(story, change, firstTooRecent, visible) &&
        !surroundings.isInTheWay(head, head === change.to ? change.from : change.to)
      );
    };
    const safe = changes.filter(isSafe);
    if (safe.length === changes.length) return transaction;
    if (safe.length === 0 || !transaction.isUserEvent("input.replace.all")) return refuse(CHANGED);
    onSpared(...MATCHES_KEPT);
    return { changes: safe, userEvent: "input.replace.all" };
  };

  /**
   * Text can come without a key, together with the selection that it replaces. A keyboard may have
   * made that to correct a word, so it shows no more of what the user has read than a correction does.
   */
  const refusesText = ({ inputType, cancelable }: InputEvent, view: EditorView): boolean => {
    if (inputType !== "insertText" || !cancelable || view.compositionStarted) return false;
    const [before, readBefore] = [view.state.selection, readMillis];
    const cameWithText = readFinalSelection(view);
    const {
      selection: { main },
      doc,
    } = view.state;
    // Only a script selects the whole text and replaces it with no key and no press.
    isSelectionNamed ||= isHandsOff && main.to - main.from === doc.length;
    if (!cameWithText) return false;
    readMillis = readBefore;
    if (main.empty || isSelectionNamed || !hasChanged(story, main, firstTooRecent)) return false;
    onRefused(CHANGED);
    // The next key must not replace those words either.
    view.dispatch({ selection: { anchor: before.main.head }, userEvent: "delete.selection" });
    return true;
  };

  return [
    EditorState.transactionFilter.of(filter),
    unreadChanges.of((range) => hasChanged(story, range, firstTooRecent)),
    beforeEdit.of(({ startState, changes }) => {
      const { from: start, to: caret } = startState.selection.main;
      let from = start;
      changes.iterChangedRanges((changeFrom, changeTo) => {
        if (changeTo >= start) from = Math.min(from, changeFrom);
      });
      surroundings.beforeEdit(from, caret);
    }),
    EditorView.updateListener.of(({ transactions, state, view }) => {
      for (const each of transactions) {
        if (each.annotation(Transaction.remote) || !(each.selection || each.docChanged)) continue;
        if (!each.docChanged && isNamed(each)) readMillis = performance.now();
        else if (!each.docChanged && !each.isUserEvent("delete")) onLook();
        // An edit elsewhere, such as Replace all, leaves the selection as it was chosen.
        if (each.selection) onSelected(each);
        else if (state.selection.main.empty) sinceSelected = undefined;
        if (each.docChanged) surroundings.onEdited(state.selection.main.to);
        else surroundings.onPlaced(state.selection.main.to);
        if (reselectsMore(each))
          view.dispatch({ selection: { anchor: state.selection.main.head }, userEvent: "select" });
      }
    }),
    Prec.highest(EditorView.domEventHandlers({ beforeinput: refusesText })),
    EditorView.domEventObservers({
      // An input method replaces the selection in the DOM, and would lose its place if words came back.
      compositionstart(_, view) {
        const { state } = view;
        if (!state.readOnly && !state.selection.main.empty && unchosenIn(state))
          view.dispatch(state.replaceSelection(""), { userEvent: "delete.selection" });
      },
    }),
    EditorView.domEventHandlers({
      // CodeMirror would copy the words that stay too, and a paste would double them.
      cut({ clipboardData }, view) {
        const { state } = view;
        const firstUnchosen = unchosenIn(state);
        if (state.readOnly || !firstUnchosen || !clipboardData) return false;
        const { from, to } = state.selection.main;
        const chosen = seenIn(story, { from, to }, firstUnchosen);
        const whole =
          story.sectionName === "body"
            ? copyOf(story.formatting, state.doc, { from, to })
            : { text: state.sliceDoc(from, to), spans: [] };
        clipboardData.clearData();
        putOnClipboard(clipboardData, partsOf(whole, chosen, from));
        // The same steps count as unseen for both, even if a word's second ends just now.
        const change = { from, to, insert: Text.empty };
        view.dispatch(sparing(story, "delete.cut", change, firstUnchosen, onWordsKept), {
          annotations: alreadyChosen.of(true),
        });
        return true;
      },
    }),
    // These may leave the caret where it was, and still show that the user has looked.
    EditorView.domEventObservers({
      focus: onLook,
      mousedown: onLook,
      keydown: ({ key }) => {
        isHandsOff = false;
        if (/^(Arrow|Home|End|Page)/.test(key)) onLook();
      },
    }),
  ];
}

/** Whether a search, a link or a script gave its positions. All else has a user event. */
function isNamed(transaction: Transaction): boolean {
  return transaction.isUserEvent("select.search") || !transaction.annotation(Transaction.userEvent);
}

/** A change to the selection, without its deletes of characters that the user never chose. */
function sparing(
  story: Story,
  userEvent: string | undefined,
  { from, to, insert }: Replacement,
  firstUnseen: FirstUnseen,
  onSpared: () => void,
  styles?: { spans: readonly Span[] },
): TransactionSpec {
  const deletes = seenIn(story, { from, to }, firstUnseen);
  if (deletes.reduce((sum, each) => sum + each.to - each.from, 0) < to - from) onSpared();
  return {
    changes: [{ from, insert }, ...deletes],
    selection: { anchor: from + insert.length },
    scrollIntoView: true,
    userEvent,
    annotations: [
      chosenBefore.of(({ author, step }) => step >= firstUnseen(author)),
      ...(styles ? [formattedAs.of(styles)] : []),
    ],
  };
}

/** Whether the new words would run into a figure that is spared. A refused paste, unlike a key, can be made again. */
function joinsFigures(story: Story, change: Replacement, firstUnseen: FirstUnseen): boolean {
  let kept = change.from;
  for (const { from, to } of seenIn(story, change, firstUnseen)) if (from === kept) kept = to;
  return (
    kept < change.to &&
    /\p{Nd}$/u.test(change.insert.toString().slice(-2)) &&
    /^\p{Nd}/u.test(story.slice(kept, change.to))
  );
}

/** @param start the position of the text, by which `parts` are given */
function partsOf(
  { text, spans }: FormattedText,
  parts: readonly Range[],
  start: number,
): FormattedText {
  const gaps = [...parts, { from: start + text.length, to: 0 }].map(({ from }, at) => ({
    from: (parts[at - 1]?.to ?? start) - start,
    to: from - start,
  }));
  const cuts = ChangeSet.of(gaps, text.length);
  return {
    text: parts.map(({ from, to }) => text.slice(from - start, to - start)).join(""),
    spans: spans
      .map((span) => ({ ...span, from: cuts.mapPos(span.from), to: cuts.mapPos(span.to) }))
      .filter(({ from, to }) => from < to),
  };
}

/** The parts of a range that the user has seen. */
function seenIn(story: Story, { from, to }: Range, firstUnseen: FirstUnseen): Range[] {
  return story
    .stretches(from, to, () => true)
    .map((each) => ({
      from: Math.max(from, each.at),
      to: Math.min(to, endOfSeen(each, firstUnseen)),
    }))
    .filter((each) => each.from < each.to);
}

/** Whether the range has characters that the user has not seen, or has lost some that they had. */
function hasChanged(
  story: Story,
  { from, to }: Range,
  firstUnseen: FirstUnseen,
  stretches = story.stretches(from, to, ({ author, step }) => step < firstUnseen(author)),
): boolean {
  const isUnseen = ({ author, step }: Step) => step >= firstUnseen(author);
  return stretches.some((each) =>
    each.length === 0
      ? !isUnseen(each.typed) && each.deleted.every(isUnseen)
      : Math.max(from, endOfSeen(each, firstUnseen)) < Math.min(to, each.at + each.length),
  );
}

/** A stretch's characters arrive in order, so the user has seen those up to some position. */
function endOfSeen(stretch: AttributedText, firstUnseen: FirstUnseen): number {
  const { at, length, typed, typedLast } = stretch;
  const first = firstUnseen(typed.author);
  if (length === 0 || first > typedLast.step) return at + length;
  return at + [...stretch.text].slice(0, Math.max(0, first - typed.step)).join("").length;
}

/**
 * Whether an undo or a redo has brought back a selection that holds more than the words that it put
 * back. The rest may be a colleague's, which the user never selected.
 */
function reselectsMore(transaction: Transaction): boolean {
  if (!transaction.isUserEvent("undo") && !transaction.isUserEvent("redo")) return false;
  const { from, to } = transaction.newSelection.main;
  let putBack = 0;
  transaction.changes.iterChangedRanges((_from, _to, start, end) => {
    putBack += Math.max(0, Math.min(to, end) - Math.max(from, start));
  });
  return putBack < to - from;
}

/** CodeMirror deletes a dragged passage as it is now, and inserts it as it was at the start. */
function keepsItsWords(state: EditorState, changes: readonly Replacement[]): boolean {
  const cut = changes.map(({ from, to }) => state.sliceDoc(from, to)).join("");
  const cleaned = state
    .facet(EditorView.clipboardOutputFilter)
    .concat(state.facet(EditorView.clipboardInputFilter))
    .reduce((text, clean) => clean(text, state), cut);
  return cleaned === changes.map(({ insert }) => insert.toString()).join("");
}
