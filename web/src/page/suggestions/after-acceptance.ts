import type { Text } from "@codemirror/state";
import { type Author, parseId, type Story, spansBetween } from "../../laptop";
import type { Range } from "../anchored-range";
import type { Thread } from "../comments/threads";
import { differingPart } from "../differing-part";
import { type SuggestedChange, withSpans } from "./suggested-change";

/** Where a suggestion's passage is now. One that was at an end of the story still reaches it. */
export function passageNow(story: Story, { passage, replaces }: Thread): Range | undefined {
  const range = passage && story.replica.rangeOf(passage.first, passage.last);
  if (!range || !replaces) return undefined;
  return {
    from: replaces.from === 0 ? 0 : range.from,
    to: replaces.to === passage.quote.length ? story.length : range.to,
  };
}

/** Those of one user's threads that were accepted though that user had meant to replace them, the latest first. */
export function acceptedEarly(own: readonly Thread[]): Thread[] {
  return own.filter((each) => each.accepted && each.wasTakenBack).reverse();
}

/**
 * What is left to do of a suggestion, if all that has happened to its passage is that earlier forms of
 * it were accepted: the difference between the accepted wording and the wanted one.
 *
 * @param earlier what `acceptedEarly` gives for its writer
 */
export function restAfterAcceptance(
  story: Story,
  doc: Text,
  thread: Thread,
  earlier: readonly Thread[],
): SuggestedChange | undefined {
  const [{ passage, replaces, comment }, now] = [thread, passageNow(story, thread)];
  if (!passage || !replaces || !now) return undefined;
  const undone = new Set<Author>();
  const isExplained = earlier.some(({ accepted }) => {
    if (accepted) undone.add(parseId(accepted.key).author);
    return textWithout(story, now, undone) === passage.quote;
  });
  if (!isExplained) return undefined;

  const { quote } = passage;
  const wanted = quote.slice(0, replaces.from) + comment.text + quote.slice(replaces.to);
  const { from, to, insert } = differingPart(doc.sliceString(now.from, now.to), wanted);
  const rest = { from: now.from + from, to: now.from + to, text: insert };
  const end = Math.max(now.from, now.to - quote.length + replaces.to);
  const accepted = { from: Math.min(end, now.from + replaces.from), to: end };
  const { spans } = withSpans(story, doc, {
    ...accepted,
    text: comment.text,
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

/** How a range would read had these authors done nothing. */
function textWithout(story: Story, { from, to }: Range, authors: ReadonlySet<Author>): string {
  return story
    .stretches(from, to)
    .map(({ at, length, text, typed, deleted }) => {
      if (authors.has(typed.author)) return "";
      if (length > 0) return text.slice(Math.max(0, from - at), to - at);
      return deleted.every(({ author }) => authors.has(author)) ? text : "";
    })
    .join("");
}
