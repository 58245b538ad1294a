import { type ChangeSpec, type Extension, type Text, Transaction } from "@codemirror/state";
import type { EditorView } from "@codemirror/view";
import type { Story } from "../../laptop";
import { type AnchoredRange, anchor, locate, type Range } from "../anchored-range";
import { afterReversal } from "../editor/undo-order";
import { keepingCells } from "./table-rule";

/**
 * An undo may take the tabs and the line break before a cell that a colleague has filled since. CodeMirror
 * lets nothing change an undo, so those are typed again after it, outside its history. The redo takes them out.
 */
export function tableUndo(story: Story): Extension {
  /** By the number of the undo or redo. The reversal of one that typed any has an empty list. */
  const retyped = new Map<number, AnchoredRange[]>();
  const change = (view: EditorView, changes: ChangeSpec) =>
    view.dispatch({ changes, filter: false, annotations: Transaction.addToHistory.of(false) });

  return afterReversal.of(({ changes, startState: { doc } }, reversed) => {
    const earlier = retyped.get(reversed);
    if (earlier?.length)
      return (view, action) => {
        // They are spare only where the redo has put its own right beside them, and nothing is among them.
        const isSpare = ({ from, to }: Range) =>
          /^[\t\r\n]+$/.test(view.state.sliceDoc(from, to)) &&
          changes.invertedDesc.touchesRange(from, to);
        change(view, earlier.flatMap((each) => locate(story, each) ?? []).filter(isSpare));
        retyped.set(action, []);
      };
    const needed: { from: number; insert: string }[] = [];
    changes.iterChangedRanges((from, to, start, end) => {
      const insert = start === end ? sparedOf(story, doc, { from, to }) : "";
      // A redo's characters are new, so the colleague's no longer look later.
      if (insert !== "" && (earlier || isBesideColleague(story, doc, { from, to })))
        needed.push({ from: start, insert });
    });
    if (needed.length === 0) return undefined;
    return (view, action) => {
      const [typed, runs] = [view.state.changes(needed), [] as AnchoredRange[]];
      change(view, typed);
      typed.iterChangedRanges((_from, _to, start, end) => {
        runs.push(anchor(story, { from: start, to: end }) as AnchoredRange);
      });
      retyped.set(action, runs);
    };
  });
}

/** What the rule for tables would leave of a range that is deleted. */
function sparedOf({ formatting }: Story, doc: Text, { from, to }: Range): string {
  const kept = keepingCells(doc, formatting, [{ from, to, text: "" }], undefined);
  if (!kept || typeof kept === "string") return "";
  return kept.edits.reduceRight(
    (left, each) => left.slice(0, each.from - from) + left.slice(each.to - from),
    doc.sliceString(from, to),
  );
}

/** Whether deleting a range would move or join words that somebody else typed after its tabs and line breaks. */
function isBesideColleague(story: Story, doc: Text, { from, to }: Range): boolean {
  const shownIn = (start: number, end: number) =>
    story
      .stretches(start, end, () => true)
      .filter(({ at, length }) => Math.max(start, at) < Math.min(end, at + length));
  const own = shownIn(from, to).findLast(({ text }) => /[\t\n]/.test(text))?.typed;
  const first = doc.lineAt(from);
  const head = first.to < to ? shownIn(first.from, from) : [];
  return [...head, ...shownIn(to, doc.lineAt(to).to)].some(
    ({ typed }) => own && typed.author.user !== own.author.user && typed.burst > own.burst,
  );
}
