import { element, fill } from "../element";
import { withInvisibleBadges } from "./invisible-badges";
import type { ItemHistory, SignOffHistory } from "./sign-off-history";

const OPENING_LENGTH = 90;

const known = new WeakMap<SignOffHistory, Map<string, Promise<string>>>();

const openingOf = (text: string) =>
  text.slice(0, OPENING_LENGTH).toWellFormed() + (text.length > OPENING_LENGTH ? "…" : "");

/** As they were sent, once they have been fetched. Only an editor may fetch those that are not out. */
export function firstWords(
  history: SignOffHistory,
  { lastWords: { id, withdrawn }, state }: ItemHistory,
  isEditor: boolean,
): HTMLElement {
  const quote = element("p", { class: "first-words", dir: "auto" });
  if (!isEditor && (state !== "released" || withdrawn)) return quote;
  const openings = known.get(history) ?? new Map<string, Promise<string>>();
  known.set(history, openings);
  const words = openings.get(id) ?? history.signOffs.text(id).then(openingOf);
  openings.set(id, words);
  words.then(
    (opening) => fill(quote, ...withInvisibleBadges(opening)),
    () => openings.delete(id),
  );
  return quote;
}
