import { invertedEffects, isolateHistory } from "@codemirror/commands";
import {
  EditorState,
  type Extension,
  Facet,
  StateEffect,
  StateField,
  Transaction,
} from "@codemirror/state";
import type { Story } from "../../laptop";
import { aroundEdit } from "../editor/story-binding";
import { deletionBy, returns } from "./cuts";
import {
  type EditPlan,
  type EmptyParagraph,
  formattedAs,
  type Looks,
  planEdit,
  type Wish,
  wishesAfterBreaks,
} from "./edit-plan";
import {
  differences,
  type Look,
  type Patch,
  patch,
  patchesGiving,
  patchesIn,
  restyleOf,
  spansIn,
} from "./patches";

const MAX_EMPTY_ITEMS = 20;

const boundStory = Facet.define<Story, Story>({ combine: ([story]) => story as Story });
const plans = new WeakMap<Transaction, EditPlan | undefined>();

export const choose = StateEffect.define<Looks>();
/** For a key that moves in suggested words, or changes them, which is no change of the editor's. */
export const setPending = StateEffect.define<Looks>();

/** The styles that wait at the caret. A mark needs characters, so it is made with the next key. */
export const pendingLooks: StateField<Looks> = StateField.define<Looks>({
  create: () => ({}),
  update(looks, transaction) {
    const { effects, docChanged, newSelection, startState } = transaction;
    const chosen = effects.find((effect) => effect.is(choose));
    if (chosen) return { ...looks, ...chosen.value };
    const set = effects.find((effect) => effect.is(setPending));
    if (set) return set.value;
    if (transaction.annotation(Transaction.remote)) return looks;
    if (docChanged) return planOf(transaction)?.pending ?? {};
    if (newSelection.eq(startState.selection)) return looks;
    const { empty, head } = newSelection.main;
    const entered = empty && startState.field(emptyItems).findLast(({ at }) => at === head);
    if (entered) return { paragraph: entered.style };
    const around = empty && listAround(startState, head);
    return around ? { paragraph: around } : {};
  },
});

/** An empty paragraph stores no style. Between two items of a list it is an item, whoever made it. */
function listAround(state: EditorState, at: number): Look {
  const { doc } = state;
  const { length, number } = doc.lineAt(at);
  if (length > 0 || number === 1 || number === doc.lines) return undefined;
  const { formatting } = state.facet(boundStory);
  const [above, below] = [doc.line(number - 1), doc.line(number + 1)].map(({ from, to }) =>
    formatting.paragraphStyle(from, to),
  );
  return above === below && (above === "bullet" || above === "number") ? above : undefined;
}

/** Items that the user has made and left empty. Each gets its style when the caret comes back to it. */
const emptyItems = StateField.define<readonly EmptyParagraph[]>({
  create: () => [],
  update(items, transaction) {
    const { changes, effects, newDoc, newSelection } = transaction;
    const chosen = effects.find((effect) => effect.is(choose))?.value;
    if (chosen && "paragraph" in chosen)
      return [...items, { at: newSelection.main.head, style: chosen.paragraph }];
    if (changes.empty) return items;
    const isOwn = !transaction.annotation(Transaction.remote);
    return items
      .flatMap(({ at, style }) =>
        changes.touchesRange(at) ? [] : { at: changes.mapPos(at), style },
      )
      .concat((isOwn && planOf(transaction)?.emptied) || [])
      .filter(({ at }) => newDoc.lineAt(at).length === 0)
      .slice(-MAX_EMPTY_ITEMS);
  },
});

/** It is first asked for before the story has the edit, and so is kept. In an unformatted story it only says what was deleted. */
function planOf(transaction: Transaction): EditPlan | undefined {
  if (transaction.docChanged && !plans.has(transaction)) {
    const { startState } = transaction;
    const [story, pending] = [startState.facet(boundStory), startState.field(pendingLooks)];
    const hasStyles =
      story.formatting.count > 0 ||
      Object.values(pending).some(Boolean) ||
      transaction.annotation(formattedAs);
    const plain = { wishes: [], emptied: [], redoPatches: [], pending: {}, isPlain: true as const };
    plans.set(
      transaction,
      hasStyles
        ? planEdit(story, transaction, pending)
        : { ...plain, deletion: deletionBy(story, transaction) },
    );
  }
  return plans.get(transaction);
}

function reversalOf({ deletion, redoPatches }: EditPlan): StateEffect<unknown>[] {
  return [returns.of(deletion), ...redoPatches.map((each) => patch.of(each))];
}

/** Such a key begins an undo step. If its step had typed that line break, no cut would bring the style back. */
function restylesByJoining({ formatting }: Story, transaction: Transaction): boolean {
  if (!transaction.isUserEvent("delete") && !transaction.isUserEvent("input.type")) return false;
  const { doc } = transaction.startState;
  let restyles = false;
  transaction.changes.iterChangedRanges((from, to) => {
    const [head, tail] = [doc.lineAt(from), doc.lineAt(to)];
    restyles ||=
      head.from < from &&
      head.to < to &&
      to < tail.to &&
      formatting.paragraphStyle(head.from, head.to) !==
        formatting.paragraphStyle(tail.from, tail.to);
  });
  return restyles;
}

/** Makes the marks for each of the user's patches and edits, and lets them be undone. */
export function keptFormatting(story: Story): Extension {
  const mark = (each: Patch) => story.hasRoomForMark && story.mark(restyleOf(each));
  // A mark grows as far as the character after it. Words that a colleague types in the same gap at the same moment
  // come after that one if it is ours, and those that anybody adds later come before it.
  const markUpToTombstone = (each: Patch) => {
    if (!story.hasRoomForMark) return;
    story.insert(each.to, " ");
    mark(each);
    story.delete(each.to, each.to + 1);
  };
  // Their extent depends on the marks that they are about to cover, so it is found once.
  const found = new WeakMap<Transaction, Patch[]>();
  const patchesOf = (transaction: Transaction) => {
    const patches = found.get(transaction) ?? patchesIn(transaction, story.formatting);
    found.set(transaction, patches);
    return patches;
  };
  return [
    boundStory.of(story),
    pendingLooks,
    emptyItems,
    aroundEdit.of((transaction) => {
      const plan = planOf(transaction);
      let wishes: Wish[] = [];
      return {
        before() {
          // Whatever a colleague has formatted otherwise meanwhile is not the user's to undo.
          for (const wanted of patchesOf(transaction))
            for (const each of patchesGiving(
              story.formatting,
              transaction.startState.doc,
              wanted,
              wanted.layer,
              wanted.is,
            ))
              if (each.was === wanted.was) mark(each);
          if (plan && !plan.isPlain)
            wishes = plan.wishes.concat(wishesAfterBreaks(story.formatting, transaction));
        },
        after() {
          const { changes, newDoc } = transaction;
          if (!plan) return;
          let typedTo = -1;
          changes.iterChangedRanges((_from, _to, from, to) => {
            if (from < to) plan.deletion.firstTyped ??= story.caretAt(from + 1).left;
            typedTo = from < to ? to : -1;
          });
          for (const wish of wishes) {
            const actual = spansIn(story.formatting, newDoc, wish);
            for (const layer of wish.layers)
              for (const each of differences(newDoc, wish, layer, actual, wish.spans))
                (each.to === typedTo && (layer === "bold" || layer === "italic")
                  ? markUpToTombstone
                  : mark)(each);
          }
        },
      };
    }),
    EditorState.transactionExtender.of((transaction) =>
      restylesByJoining(story, transaction) ? { annotations: isolateHistory.of("before") } : null,
    ),
    invertedEffects.of((transaction) => [
      ...[planOf(transaction) ?? []].flat().flatMap(reversalOf),
      ...StateEffect.mapEffects(
        patchesOf(transaction).map((each) => patch.of({ ...each, was: each.is, is: each.was })),
        transaction.changes,
      ),
    ]),
  ];
}
