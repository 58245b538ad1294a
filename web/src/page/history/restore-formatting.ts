import type { ChangeSet, EditorState, TransactionSpec } from "@codemirror/state";
import {
  type FormattedText,
  firstWhere,
  layerOf,
  MARK_FIELD,
  type Story,
  type StoryVersion,
  spansBetween,
} from "../../laptop";
import { formattedAs } from "../formatting/edit-plan";
import { differences, LAYERS, patch, spansIn, wholeLines } from "../formatting/patches";
import type { Range } from "../review/sentences";
import type { Restoration, RestoredPart } from "./restore-passage";

/**
 * What gives restored words the formatting that they had, as a part of the transaction that makes
 * `changes`. New words that stay in their midst keep their own, and so does whatever a mark covers
 * that `listed` lacks.
 */
export function restoredFormatting(
  story: Story,
  listed: StoryVersion,
  { doc }: EditorState,
  changes: ChangeSet,
  restored: Restoration,
  old: FormattedText,
): TransactionSpec {
  if (story.formatting.count === 0) return {};
  const parts = placed(restored.parts, changes, old.text);
  const spans = parts.flatMap(({ from, to, place }) =>
    spansBetween(old.spans, from, to, place.from),
  );
  const actual = spansIn(story.formatting, doc, wholeLines(doc, restored));
  const later = story.replica.history.nonTextEdits.flatMap((edit) =>
    edit.kind === "field" &&
    edit.name === MARK_FIELD &&
    !listed.has({ author: edit.author, step: edit.number })
      ? (story.formatting.effectOf(edit) ?? [])
      : [],
  );
  const patches = parts.flatMap(({ from, to, keptAt }) => {
    if (keptAt === undefined) return [];
    const kept = { from: keptAt, to: keptAt + to - from };
    const [is, was] = [
      spansBetween(actual, kept.from, kept.to),
      spansBetween(old.spans, from, to, keptAt),
    ];
    return LAYERS.flatMap((layer) => {
      const marked = later
        .filter(({ style }) => layerOf(style) === layer)
        .map(({ from, to }) => ({ from: Math.min(from, doc.length), to: Math.min(to, doc.length) }))
        .map((mark) => (layer === "paragraph" ? wholeLines(doc, mark) : mark));
      return outside(marked, kept).flatMap((rest) => differences(doc, rest, layer, is, was));
    });
  });
  const hasRestoredWords = ({ from, to }: Range) =>
    (parts[firstWhere(parts, ({ place }) => place.to > from)]?.place.from ?? Infinity) < to;
  const around = actual
    .map((span) => ({
      ...span,
      from: changes.mapPos(span.from, 1),
      to: changes.mapPos(span.to, -1),
    }))
    .filter((span) => layerOf(span.style) === "paragraph" && !hasRestoredWords(span));
  return {
    effects: patches.map((each) => patch.of(each)),
    annotations: formattedAs.of({ spans: around.concat(spans), isRestored: true }),
  };
}

/** The parts of `range` that none of `holes` covers. */
function outside(holes: readonly Range[], range: Range): Range[] {
  return holes.reduce(
    (parts, hole) =>
      parts
        .flatMap(({ from, to }) => [
          { from, to: Math.min(to, hole.from) },
          { from: Math.max(from, hole.to), to },
        ])
        .filter(({ from, to }) => from < to),
    [range],
  );
}

/** Each part with its range after the changes, which insert the parts in order, and perhaps a separator. */
function placed(
  parts: readonly RestoredPart[],
  changes: ChangeSet,
  text: string,
): (RestoredPart & { place: Range })[] {
  const insertions: { at: number; rest: string }[] = [];
  changes.iterChanges((_from, _to, at, _end, inserted) =>
    insertions.push({ at, rest: inserted.toString() }),
  );
  insertions.reverse();
  const insertedAt = (words: string) => {
    for (let next = insertions.pop(); next; next = insertions.pop()) {
      const index = next.rest.indexOf(words);
      if (index < 0) continue;
      const end = index + words.length;
      insertions.push({ at: next.at + end, rest: next.rest.slice(end) });
      return next.at + index;
    }
    return undefined;
  };
  return parts.flatMap((part) => {
    const { from, to, keptAt } = part;
    const at = keptAt === undefined ? insertedAt(text.slice(from, to)) : changes.mapPos(keptAt, 1);
    return at === undefined ? [] : { ...part, place: { from: at, to: at + to - from } };
  });
}
