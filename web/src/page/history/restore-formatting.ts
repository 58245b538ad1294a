import type { ChangeSet, EditorState, TransactionSpec } from "@codemirror/state";
import { type FormattedText, layerOf, type Story, spansBetween } from "../../laptop";
import { formattedAs } from "../formatting/edit-plan";
import { differences, LAYERS, type Patch, patch, spansIn, wholeLines } from "../formatting/patches";
import type { Range } from "../review/sentences";

/**
 * What gives restored words the formatting that they had, as a part of the transaction that makes
 * `changes` within `range`. If new words stay in their midst, they are formatted like any typed words.
 */
export function restoredFormatting(
  story: Story,
  { doc }: EditorState,
  changes: ChangeSet,
  range: Range,
  old: FormattedText,
): TransactionSpec {
  const start = changes.mapPos(range.from, -1);
  const at =
    start + changes.apply(doc).sliceString(start, changes.mapPos(range.to, 1)).indexOf(old.text);
  if (at < start || story.formatting.count === 0) return {};
  const end = at + old.text.length;
  const spans = spansBetween(old.spans, 0, Infinity, at);
  const actual = spansIn(story.formatting, doc, wholeLines(doc, range));
  const patches: Patch[][] = [];
  changes.iterGaps((oldFrom, from, length) => {
    const kept = {
      from: oldFrom + Math.max(0, at - from),
      to: oldFrom + Math.min(length, end - from),
    };
    const [is, was] = [
      spansBetween(actual, kept.from, kept.to),
      spansBetween(spans, from, from + length, oldFrom),
    ];
    for (const layer of LAYERS) patches.push(differences(doc, kept, layer, is, was));
  });
  const around = actual
    .map((span) => ({
      ...span,
      from: changes.mapPos(span.from, 1),
      to: changes.mapPos(span.to, -1),
    }))
    .filter((span) => layerOf(span.style) === "paragraph" && (span.to <= at || span.from >= end));
  return {
    effects: patches.flat().map((each) => patch.of(each)),
    annotations: formattedAs.of({ spans: around.concat(spans), isRestored: true }),
  };
}
