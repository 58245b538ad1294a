import type { Text } from "@codemirror/state";
import { type Author, type Passage, type Story, spansBetween } from "../../laptop";
import type { Range } from "../anchored-range";
import type { Acceptance, Thread } from "../comments/thread";
import type { Part } from "../comments/wordings";
import { differingPart } from "../differing-part";
import { idOf } from "../review/steps";
import { type SuggestedChange, withSpans } from "./suggested-change";

/** Where a part's passage is now. One that was at an end of the story still reaches it. */
export function passageNow(story: Story, { passage, replaces }: Part): Range | undefined {
  const range = story.replica.rangeOf(passage.first, passage.last);
  if (!range) return undefined;
  return {
    from: replaces.from === 0 ? 0 : range.from,
    to: replaces.to === passage.quote.length ? story.length : range.to,
  };
}

/** The acceptances of wordings that one user had meant to replace, the latest first. */
export function acceptedEarly(own: readonly Thread[]): Acceptance[] {
  return own.flatMap(({ earlyAcceptances }) => earlyAcceptances).reverse();
}

/**
 * What is left to do of a part, if all that has happened to its passage is that earlier wordings
 * were accepted: the difference between the accepted wording and the wanted one.
 *
 * @param earlier what `acceptedEarly` gives for its writer
 */
export function restAfterAcceptance(
  story: Story,
  doc: Text,
  part: Part,
  earlier: readonly Acceptance[],
): SuggestedChange | undefined {
  const [{ passage, replaces, text }, now] = [part, passageNow(story, part)];
  if (!now) return undefined;
  const undone = new Set<Author>();
  const isExplained = earlier.some(({ claim }) => {
    undone.add(claim.author);
    return textWithout(story, passage, now, undone) === passage.quote;
  });
  if (!isExplained) return undefined;

  const { quote } = passage;
  const wanted = quote.slice(0, replaces.from) + text + quote.slice(replaces.to);
  // The words after the part stay out of it if they can, or a cut could slide up to the next suggestion.
  const [present, after] = [doc.sliceString(now.from, now.to), quote.slice(replaces.to)];
  const withoutAfter = (words: string) =>
    present.endsWith(after) ? words.slice(0, words.length - after.length) : words;
  const { from, to, insert } = differingPart(withoutAfter(present), withoutAfter(wanted));
  const rest = { from: now.from + from, to: now.from + to, text: insert };
  const end = Math.max(now.from, now.to - quote.length + replaces.to);
  const accepted = { from: Math.min(end, now.from + replaces.from), to: end };
  const { spans } = withSpans(story, doc, {
    ...accepted,
    text,
    spans: replaces.spans,
  });
  const linesBefore = (at: number) => wanted.slice(0, at).split("\n").length;
  const skipped = linesBefore(from) - linesBefore(replaces.from);
  const start = from - replaces.from;
  return {
    ...rest,
    spans: spansBetween(spans, start, start + insert.length, 0),
    paragraphs:
      skipped < 0
        ? undefined
        : replaces.paragraphs?.slice(skipped, skipped + insert.split("\n").length),
  };
}

/** How a passage, which is now at this range, would read had these authors done nothing. */
function textWithout(
  story: Story,
  { first, last }: Passage,
  { from, to }: Range,
  authors: ReadonlySet<Author>,
): string {
  const { replica } = story;
  return story
    .stretches(from, to)
    .map(({ at, length, text, typed, typedLast, deleted }) => {
      if (authors.has(typed.author)) return "";
      if (length > 0) return text.slice(Math.max(0, from - at), to - at);
      const isOutside =
        replica.precedes(idOf(typedLast), first) || replica.precedes(last, idOf(typed));
      return !isOutside && deleted.every(({ author }) => authors.has(author)) ? text : "";
    })
    .join("");
}
