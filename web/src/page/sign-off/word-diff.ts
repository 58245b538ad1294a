import { diffLines, diffWordsWithSpace } from "diff";

/** One place where the words differ. `from` and `to` are those of the new words. */
export interface Difference {
  from: number;
  to: number;
  removed: string;
}

/** After this, whatever has not been compared is given as replaced whole. */
const TIMEOUT_MILLIS = 400;

/** Compares by lines, and then by words only where lines differ, which suits a long story. */
export function differences(old: string, now: string): Difference[] {
  const deadline = Date.now() + TIMEOUT_MILLIS;
  const compare = (diff: typeof diffWordsWithSpace, { from, to, removed }: Difference) => {
    const timeout = deadline - Date.now();
    const parts = timeout > 0 ? diff(removed, now.slice(from, to), { timeout }) : undefined;
    if (!parts) return [{ from, to, removed }];
    const found: Difference[] = [];
    let at = from;
    for (const { added, removed, value } of parts) {
      let last = found.at(-1);
      if (added || removed) {
        // Two changed words with only a space between them read better as one change.
        if (last && last.to === at - 1 && now[last.to] === " ") last.removed += " ";
        else if (last?.to !== at) {
          last = { from: at, to: at, removed: "" };
          found.push(last);
        }
        if (removed) last.removed += value;
        last.to = added ? at + value.length : at;
      }
      if (!removed) at += value.length;
    }
    return found;
  };
  const byLines = compare(diffLines, { from: 0, to: now.length, removed: old });
  return byLines.flatMap((lines) => compare(diffWordsWithSpace, lines));
}
