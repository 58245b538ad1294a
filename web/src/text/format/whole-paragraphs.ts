import type { Replica } from "../replica";
import { Formatting } from "./formatting";
import { checkRestyle } from "./mark";
import { layerOf, type Restyle } from "./style";

const READ_AT_ONCE = 512;

/**
 * The marks that do what a program asks, as in Java's `Formatter`. A paragraph's style goes on all of
 * the paragraph, and taking one off leaves the paragraphs that have another.
 */
export function overWholeParagraphs(replica: Replica, change: Restyle): Restyle[] {
  checkRestyle(change, replica.length);
  if (layerOf(change.style) !== "paragraph") return [change];
  const { text, start } = paragraphsAround(replica, change, READ_AT_ONCE);
  if (change.value !== undefined) return [{ ...change, from: start, to: start + text.length }];
  const runs: Restyle[] = [];
  for (const { from, to, style } of Formatting.of(replica).spansOf(text, start)) {
    if (style !== change.style) continue;
    const last = runs.at(-1)?.to === from - 1 ? runs.pop() : undefined;
    runs.push({ ...change, from: last?.from ?? from, to });
  }
  return runs;
}

function paragraphsAround(
  replica: Replica,
  range: Restyle,
  reach: number,
): { text: string; start: number } {
  const near = (position: number) =>
    replica.positionOf(replica.caretAt(Math.max(0, Math.min(replica.length, position)))) as number;
  const [start, end] = [near(range.from - reach), near(range.to + reach)];
  const text = replica.text(start, end);
  const [from, to] = [range.from - start, range.to - start];
  const [before, after] = [text.lastIndexOf("\n", from), text.indexOf("\n", to - 1)];
  if ((before < 0 && start > 0) || (after < 0 && end < replica.length))
    return paragraphsAround(replica, range, 4 * reach);
  const first = Math.min(from, before + 1);
  return {
    text: text.slice(first, after < 0 ? undefined : Math.max(to, after)),
    start: start + first,
  };
}
