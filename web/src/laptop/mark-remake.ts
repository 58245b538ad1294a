import {
  type Edit,
  Formatting,
  type Id,
  MARK_FIELD,
  markFor,
  type Replica,
  spellMark,
} from "../text";

/** If `edit` is a mark that covers visible words of `source`, one that covers their copies in `target`. */
export function remadeMark(
  edit: Edit,
  source: Replica,
  target: Replica,
  newId: (id: Id) => Id,
): string | undefined {
  if (edit.kind !== "field" || edit.name !== MARK_FIELD) return undefined;
  const effect = Formatting.of(source).effectOf(edit);
  const to = Math.min(effect?.to ?? 0, source.length);
  if (!effect || effect.from >= to) return undefined;
  const copyBefore = (position: number) => newId(source.caretAt(position).left as Id);
  const range = target.rangeOf(copyBefore(effect.from + 1), copyBefore(to));
  if (range?.section !== "body" || range.from === range.to) return undefined;
  return spellMark(markFor(target, { ...effect, ...range }));
}
