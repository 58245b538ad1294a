import { historyField } from "@codemirror/commands";
import { type Annotation, type Extension, Transaction } from "@codemirror/state";
import { type Author, firstWhere, type Id, type Story } from "../../laptop";
import { partOfReversal, returnedBy } from "../formatting/cuts";
import { patchesGiving, patchesIn } from "../formatting/patches";
import { copiedRuns, type Origin, originsIn } from "../origins";
import { idOf, rangeOf, StepSet, stepsOn } from "../review/steps";
import { standingCopies } from "../standing-copies";
import { versionBefore } from "./moments";
import { aroundEdit } from "./story-binding";
import { editsOf, isEdit } from "./undo";
import { comparedWith, type Deed, LaterChanges, type Part, putBackBy } from "./undo-rule";

/** What an undo or a redo has left as it was. */
export interface Skipped {
  /** How each of those places reads. There are none if the words are gone. */
  readonly places: string[];
  readonly isAll: boolean;
}

/** Holds the undos and redos of a story's texts to the rule in `undo-rule.ts`. */
export class PartialUndo {
  /** Those whose edits have come from elsewhere: colleagues, scripts, and the user's other tabs. */
  readonly #others = new Set<Author>();
  /** The user's own steps in parts that were skipped. To an earlier step they are as a colleague's. */
  readonly #kept = new StepSet();

  /** For each author of the user's, the characters that an undo or a redo typed again, in order. */
  readonly #retyped = new Map<Author, { from: number; to: number; of: Id }[]>();

  constructor(story: Story) {
    story.onShown((edits) => {
      for (const { author } of edits) this.#others.add(author);
    });
  }

  extensionFor(text: Story): Extension {
    return aroundEdit.of((edit) => {
      const origins = returnedBy(text, edit)?.origins ?? [];
      return { before() {}, after: () => this.#note(text, edit, origins) };
    });
  }

  /** One edit's insertions have rising ids, with those of its deletes between. */
  #note(text: Story, edit: Transaction, origins: readonly Origin[]): void {
    if (origins.length === 0) return;
    const made: { offset: number; text: string; author: Author }[] = [];
    edit.changes.iterChangedRanges((_from, _to, from, to) => {
      for (const { first, text: letters } of originsIn(text, { from, to }))
        made.push({ offset: first.number, text: letters, author: first.author });
    });
    const author = made[0]?.author as Author;
    const runs = this.#retyped.get(author) ?? [];
    for (const { offset, of, count } of copiedRuns(origins, made, () => false))
      runs.push({ from: offset, to: offset + count, of });
    this.#retyped.set(author, runs);
  }

  /** The characters that the user's undos have typed again as this one, the latest first. */
  #formerOf({ author, step }: Deed): Deed[] {
    const former: Deed[] = [];
    for (;;) {
      const runs = this.#retyped.get(author) ?? [];
      const run = runs[firstWhere(runs, ({ to }) => to > step)];
      if (!run || step < run.from) return former;
      [author, step] = [run.of.author, run.of.number + step - run.from];
      former.push({ author, step });
    }
  }

  /** What to dispatch in place of CodeMirror's own undo or redo of one step. */
  fitted(text: Story, whole: Transaction): { transaction: Transaction; skipped?: Skipped } {
    const { startState, changes } = whole;
    const since = versionBefore(whole);
    if (!isEdit(whole)) return { transaction: whole, skipped: { places: [], isAll: true } };
    if (!since) return { transaction: whole, skipped: restyledIn(text, whole) };
    const first = (author: Author) => since.get(author) ?? 0;
    if (![...this.#others].some((author) => text.count(author) > first(author)))
      return { transaction: whole };

    const isLater = ({ author, step }: Deed) => step >= first(author);
    const isOthers = (deed: Deed) =>
      isLater(deed) && (this.#others.has(deed.author) || this.#kept.has(rangeOf(deed)));
    // A colleague's character stays theirs, however often it is typed again.
    const isForeign = (deed: Deed) => isOthers(deed) || this.#formerOf(deed).some(isOthers);
    const { doc } = startState;
    const formerPlacesOf = (at: number) => {
      const character = 0 <= at && at < doc.length && text.caretAt(at + 1).left;
      return (character ? this.#formerOf({ ...character, step: character.number }) : []).flatMap(
        (each) => text.positionOf({ left: idOf(each) }) ?? [],
      );
    };
    const later = new LaterChanges(text, doc, isLater, isForeign, formerPlacesOf);
    const edits = editsOf(whole);
    const { parts, resized } = comparedWith(
      edits.map(({ places }) => places),
      later.partsOf(changes),
    );
    const isDoubled = parts.length === 1 && hasCopyBeside(text, whole, parts[0] as Part);
    const skipped = new Set(
      isDoubled
        ? parts
        : later.overtaken(
            parts,
            resized,
            edits.some(({ isMove }) => isMove),
          ),
    );
    if (skipped.size === 0) return { transaction: whole };

    const firstOwn = (author: Author) => (this.#others.has(author) ? Infinity : first(author));
    const places = [...skipped].map((part) => {
      const { from, to } = later.surroundingsOf(part);
      const [there, putBack] = [doc.sliceString(from, to).trim(), putBackBy(part)];
      // Where deleted cells were, the words of other cells stand.
      return (putBack.includes("\t") && putBack.trim()) || there || putBack.trim();
    });
    for (const part of skipped)
      for (const steps of stepsOn(text, later.surroundingsOf(part), firstOwn))
        this.#kept.add(steps);
    return {
      transaction: without(whole, parts, skipped),
      skipped: { places, isAll: skipped.size === parts.length },
    };
  }
}

/** Whether the words that it puts back stand elsewhere: a colleague has restored them, or their paste has stayed. */
function hasCopyBeside(text: Story, reversal: Transaction, { from, to }: Part): boolean {
  return standingCopies(text, returnedBy(text, reversal)?.origins ?? []).some(
    (copy) => copy.from < from || to < copy.to,
  );
}

/** The words whose formatting a colleague has changed in another way. `keptFormatting` leaves those. */
function restyledIn({ formatting }: Story, reversal: Transaction): Skipped | undefined {
  const { doc } = reversal.startState;
  const patches = patchesIn(reversal, formatting).flatMap((wanted) =>
    patchesGiving(formatting, doc, wanted, wanted.layer, wanted.is).map((each) => ({
      words: doc.sliceString(each.from, each.to),
      isOwn: each.was === wanted.was,
    })),
  );
  const places = patches.filter(({ isOwn }) => !isOwn).map(({ words }) => words);
  return places.length > 0 ? { places, isAll: places.length === patches.length } : undefined;
}

/** Not CodeMirror's public interface. `undo-rule.test.ts` fails if any of it is renamed. */
interface Popped {
  /** 0 for an undo. */
  readonly side: number;
  /** The steps before this one. */
  readonly rest: unknown;
}

/**
 * A reversal with some parts left out. CodeMirror has no such thing, and its earlier steps expect the text
 * that the whole would leave. So they are mapped over an edit that makes the skipped parts again.
 */
function without(whole: Transaction, parts: readonly Part[], skipped: Set<Part>): Transaction {
  const { startState } = whole;
  const made = parts.filter((part) => !skipped.has(part)).flatMap(({ changes }) => changes);
  const remade = whole.state.update({
    changes: [...skipped]
      .flatMap(({ changes }) => changes)
      .map(({ from, to, insert, newFrom }) => ({
        from: newFrom,
        to: newFrom + insert.length,
        insert: startState.doc.slice(from, to),
      })),
    annotations: [Transaction.remote.of(true), Transaction.addToHistory.of(false)],
    filter: false,
  });
  const { done, undone } = remade.state.field(historyField) as Record<string, unknown>;
  const { annotations } = whole as unknown as { annotations: Annotation<Popped>[] };
  const popped = annotations.map((each) =>
    each.value?.rest
      ? each.type.of({ ...each.value, rest: each.value.side === 0 ? done : undone })
      : each,
  );
  if (made.length === 0) return startState.update({ annotations: popped, filter: false });
  const insertions = parts.map((part) => ({
    length: putBackBy(part).length,
    isMade: !skipped.has(part),
  }));
  return startState.update({
    changes: made.map(({ from, to, insert }) => ({ from, to, insert })),
    selection: { anchor: remade.newSelection.main.head },
    effects: whole.effects,
    annotations: [...popped, partOfReversal.of(insertions)],
    scrollIntoView: true,
    filter: false,
  });
}
