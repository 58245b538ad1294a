import type { Story } from "../../laptop";
import { count } from "../format";
import { hull } from "../review/weave";
import { findExcerpt, looksDeliberate, type Range } from "./excerpt";
import { movedWords } from "./moved-words";
import { type SentWords, trimmed } from "./sent-words";
import { likelySentences, possibleSentences } from "./sentence-ends";
import { HEADLINE_ALONE } from "./sign-off-history";
import type { SignOff } from "./sign-offs";
import { asItNowReads, linesOf } from "./takes";
import { codePoints, type VersionedText } from "./versioned-text";

/** Of the unsent passages that lie before sent words. */
const MOST_OFFERED = 4;

/** Words that the dialog offers to send. */
export interface Choice extends Range {
  label: string;
  /** Whether it has more than the excerpt that it would replace, and so must be confirmed. */
  widens: boolean;
  /** The words of that excerpt which stand elsewhere, and whose loss must be confirmed. */
  leftOut: Range[];
  /** Whether it has a number, and may have a headline of its own. */
  isTake: boolean;
}

export interface Choices {
  choices: Choice[];
  /** Undefined where either guess could send the wrong words: then the editor has to choose. */
  first: Choice | undefined;
  hint: string | undefined;
}

interface Situation {
  selection: Range;
  earlier: SignOff | undefined;
  /** By the ids of their sign-offs. */
  sentTexts: ReadonlyMap<string, string>;
  isUpdate: boolean;
  /** Whether the editor asked to send a take. */
  wantsTake: boolean;
}

/** What can be sent, and what is offered first. A later version starts from what the item was. */
export function textChoices(
  story: Story,
  versionedText: VersionedText,
  situation: Situation,
  sent: SentWords,
): Choices {
  const { text, fields } = versionedText;
  const { selection, earlier, isUpdate } = situation;
  const wasHeadline = earlier?.words?.to === 0 && (!isUpdate || earlier.excerpt !== null);
  const wasPart = wasHeadline || Boolean(earlier?.excerpt);
  const take = sent.takes.find(({ item }) => item.lastWords.id === earlier?.id);
  const others = sent.takes.filter((it) => it !== take);
  const found = take ?? (earlier?.excerpt && findExcerpt(story, text, earlier.excerpt));
  const place = take?.pasted ? withRestOfLines(text, take, others) : found;
  const part =
    found && earlier?.excerpt && !wasHeadline
      ? asItNowReads(story, text, earlier.excerpt, found)
      : undefined;
  const sentText = situation.sentTexts.get(earlier?.id ?? "");
  // Without the text that went out, any growth counts.
  const hasGrown =
    part &&
    (sentText === undefined
      ? codePoints(text.slice(part.from, part.to)) >
        (earlier?.words?.to ?? 0) - (earlier?.words?.from ?? 0)
      : [likelySentences, possibleSentences].some(
          (split) => split(text.slice(part.from, part.to)).length > split(sentText).length,
        ));
  const moved =
    earlier && part ? movedWords(story, text, earlier, sentText ?? "", part, others) : [];
  const own = take?.pasted ?? part;
  const choice = (label: string, { from, to }: Range): Choice => {
    const isWithin = from === to || (own && !hasGrown && from >= own.from && to <= own.to);
    const leftOut = moved.filter((it) => to > from && (it.from < from || it.to > to));
    const isPart = to > from && (situation.wantsTake || to - from < text.length);
    const isTake = earlier ? Boolean(earlier.fields.take) : isPart;
    return { label, from, to, widens: wasPart && !isWithin, leftOut, isTake };
  };
  const isSome = ({ from, to }: Range) => to > from;

  if (situation.wantsTake) {
    const unsent = sent.unsent();
    const last = unsent.find(({ before }) => before === undefined);
    const skipped = unsent.filter((it) => it !== last);
    const rest =
      last && choice(skipped.length > 0 ? "All that is new at the end" : "All that is new", last);
    // These may be notes that were left out on purpose, so none is chosen for the editor.
    const offered = skipped.slice(-MOST_OFFERED).map((it, index, all) => {
      const where = it.before ? `before take ${it.before}` : "among sent words";
      return choice(
        `Unsent, ${where}${it.before || all.length === 1 ? "" : ` (${index + 1})`}`,
        it,
      );
    });
    const selected = isSome(selection) ? choice("The selection", selection) : undefined;
    const choices = [rest, selected, ...offered].filter((it) => it !== undefined);
    const first = selected ? (looksDeliberate(text, selected) ? selected : undefined) : rest;
    const more = skipped.length - offered.length;
    const hints = [
      more > 0 && `The story has ${count(more, "more unsent passage")}, further up.`,
      !selected && "To send other words, select them first.",
    ];
    return { choices, first, hint: hints.filter(Boolean).join(" ") || undefined };
  }
  const isLonger = part && place && place.to - place.from > part.to - part.from;
  const excerpt =
    part && isSome(part)
      ? choice(isLonger ? "Without its new sentences" : "The excerpt as it now reads", part)
      : undefined;
  const longer = isLonger ? choice("With its new sentences", place) : undefined;
  const withMoved =
    part && (longer?.leftOut ?? moved).length > 0
      ? choice(
          "With its moved words",
          hull(
            [longer ?? part, ...moved.map((it) => withRestOfLines(text, it, others))].filter(
              isSome,
            ),
          ),
        )
      : undefined;
  const whole = text === "" ? undefined : choice("The whole story", { from: 0, to: text.length });
  const selected =
    isSome(selection) && selection.to - selection.from < text.length
      ? choice("The selection", selection)
      : undefined;
  const headline = fields.headline?.trim() ? choice(HEADLINE_ALONE, { from: 0, to: 0 }) : undefined;
  const choices = [excerpt, longer, withMoved, whole, selected, headline].filter(
    (it) => it !== undefined,
  );

  // A headline that was sent alone is updated with the whole story, but corrected or released again alone.
  if (wasHeadline) return { choices, first: (isUpdate && whole) || headline, hint: undefined };
  if (withMoved) return { choices, first: undefined, hint: "Some of its words have been moved." };
  // Those may have been typed against it, or be notes that were never meant to go.
  if (longer && take?.pasted)
    return { choices, first: undefined, hint: "It has been moved beside other words." };
  if (wasPart) {
    const hint = excerpt
      ? undefined
      : "The excerpt cannot be found in the story. Select its words first.";
    // The shorter might lack a part of the correction, and would go with no question.
    return { choices, first: longer ?? excerpt, hint };
  }
  if (selected && !earlier) {
    return {
      choices,
      first: looksDeliberate(text, selected) ? selected : undefined,
      hint: undefined,
    };
  }
  const hint = whole && !selected ? "To send an excerpt, select it first." : undefined;
  return { choices, first: whole ?? headline, hint };
}

/** Any of the words beside pasted ones may have been typed against them, up to where another take stands. */
function withRestOfLines(text: string, words: Range, others: readonly Range[]): Range {
  let { from, to } = linesOf(text, words);
  for (const other of others) {
    if (other.to <= words.from) from = Math.max(from, other.to);
    if (other.from >= words.to) to = Math.min(to, other.from);
  }
  return hull([words, trimmed(text, { from, to })]);
}
