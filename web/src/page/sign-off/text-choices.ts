import type { Story } from "../../laptop";
import { findExcerpt, looksDeliberate, type Range } from "./excerpt";
import type { SignOff } from "./sign-offs";
import type { VersionedText } from "./versioned-text";

export const HEADLINE_ALONE = "The headline alone";

/** Words that the dialog offers to send. */
export interface Choice extends Range {
  label: string;
  /** Whether it has more than the excerpt that it would replace, and so must be confirmed. */
  widens: boolean;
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
  isUpdate: boolean;
}

/** What can be sent, and what is offered first. A later version starts from what the item was. */
export function textChoices(
  story: Story,
  versionedText: VersionedText,
  situation: Situation,
): Choices {
  const { text, fields } = versionedText;
  const { selection, earlier, isUpdate } = situation;
  const wasHeadline = earlier?.words?.to === 0 && (!isUpdate || earlier.excerpt !== null);
  const wasPart = wasHeadline || Boolean(earlier?.excerpt);
  const part = wasHeadline
    ? { from: 0, to: 0 }
    : earlier?.excerpt && findExcerpt(story, text, earlier.excerpt);
  const choice = (label: string, { from, to }: Range): Choice => {
    const isWithin = from === to || (part && from >= part.from && to <= part.to);
    return { label, from, to, widens: wasPart && !isWithin };
  };
  const isSome = ({ from, to }: Range) => to > from;

  const excerpt = part && isSome(part) ? choice("The excerpt as it now reads", part) : undefined;
  const whole = text === "" ? undefined : choice("The whole story", { from: 0, to: text.length });
  const selected =
    isSome(selection) && selection.to - selection.from < text.length
      ? choice("The selection", selection)
      : undefined;
  const headline = fields.headline?.trim() ? choice(HEADLINE_ALONE, { from: 0, to: 0 }) : undefined;
  const choices = [excerpt, whole, selected, headline].filter((it) => it !== undefined);

  // A headline that was sent alone is updated with the whole story, but corrected or released again alone.
  if (wasHeadline) return { choices, first: (isUpdate && whole) || headline, hint: undefined };
  if (wasPart) {
    const hint = excerpt
      ? undefined
      : "The excerpt cannot be found in the story. Select its words first.";
    return { choices, first: excerpt, hint };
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
