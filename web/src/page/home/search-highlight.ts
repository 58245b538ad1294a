import { type Child, element } from "../element";
import { segmentsOf, termOf } from "../search-terms";

/** `text`, with each word that has one of the `wanted` terms highlighted. */
export function highlightTerms(text: string, wanted: ReadonlySet<string>): Child[] {
  if (wanted.size === 0) return [text];
  return segmentsOf(text).map((each) =>
    wanted.has(termOf(each)) ? element("mark", {}, each) : each,
  );
}
