import type { Story } from "../../laptop";
import { findExcerpt, type Range } from "./excerpt";
import type { ItemHistory } from "./sign-off-history";

/** A take that is not killed, and where it lies in the story now. */
export interface PlacedTake extends Range {
  number: number;
  item: ItemHistory;
}

/** The number of the story's latest take, killed or not, or 0. */
export function lastTakeOf(items: readonly ItemHistory[]): number {
  return items.reduce((last, it) => Math.max(last, Number(it.lastWords.fields.take ?? 0)), 0);
}

/** Leaves out those that cannot be found, as after an archiving. */
export function placeTakes(
  story: Story,
  text: string,
  items: readonly ItemHistory[],
): PlacedTake[] {
  return items.flatMap((item) => {
    const { fields, excerpt } = item.lastWords;
    const range = fields.take && excerpt?.first && findExcerpt(story, text, excerpt);
    return range && item.state !== "killed" ? { ...range, number: Number(fields.take), item } : [];
  });
}

/** Those that share more than white space with `range`. */
export function overlapping(
  takes: readonly PlacedTake[],
  text: string,
  range: Range,
): PlacedTake[] {
  return takes.filter(({ from, to }) =>
    /\S/.test(text.slice(Math.max(from, range.from), Math.min(to, range.to))),
  );
}

/** All that follows the last of the takes, without the white space at its ends. */
export function afterTakes(takes: readonly PlacedTake[], text: string): Range {
  const start = takes.reduce((last, { to }) => Math.max(last, to), 0);
  const rest = text.slice(start);
  const from = text.length - rest.trimStart().length;
  return { from, to: from + rest.trim().length };
}
