/** The headline and the urgency decide how clients treat an item, and both come from the story as it is now. */
import { button } from "../element";
import { inWords } from "../fields";
import { quoted } from "../format";
import type { ItemHistory } from "./sign-off-history";
import type { SignOff } from "./sign-offs";
import { confirmation, warning } from "./warning";

const FLASH = "1";
const URGENT = "3";

export function headlineChange(earlier: SignOff, headline: string): HTMLElement | undefined {
  const old = earlier.fields.headline ?? "";
  if (old.trim() === headline.trim()) return undefined;
  return warning(
    "This changes the headline.",
    `It goes from ${spelled(old)} to ${spelled(headline)}.`,
    confirmation("Change the headline"),
  );
}

/** A take that had the story's headline may be meant to keep it, or to follow the story's correction. */
export function headlineLeftBehind(
  earlier: SignOff,
  storyHeadline: string,
  onFollow: () => void,
): HTMLElement | undefined {
  const old = earlier.fields.headline ?? "";
  if (earlier.fields["own-headline"] || old.trim() === storyHeadline.trim()) return undefined;
  return warning(
    "The story’s headline has changed since this take.",
    `The take would keep ${quoted(old)}, though the story has ${spelled(storyHeadline)}.`,
    button({ class: "button" }, onFollow, "Use the story’s"),
    confirmation("Keep the take’s headline"),
  );
}

const spelled = (headline: string) => (headline.trim() === "" ? "none" : quoted(headline));

/** @param asked the urgency that the editor has just chosen in the dialog, which needs no second answer */
export function urgencyChange(
  earlier: SignOff,
  urgency: string,
  asked: string | undefined,
): HTMLElement | undefined {
  const old = earlier.fields.urgency ?? "";
  if (old === urgency) return undefined;
  const named = (it: string) => (it === "" ? "none" : inWords("urgency", it));
  return warning(
    "This changes the urgency.",
    `It goes from ${named(old)} to ${named(urgency)}.`,
    urgency !== asked && confirmation("Change the urgency"),
  );
}

/** A flash interrupts every client's newsroom, and its urgency stays in the field afterwards. */
export function flashAgain(
  previous: SignOff | undefined,
  urgency: string,
  onUrgency: (urgency: string) => void,
): HTMLElement | undefined {
  if (previous?.fields.urgency !== FLASH || urgency !== FLASH) return undefined;
  return warning(
    "This would go out as a flash again.",
    `Its urgency is still ${FLASH}.`,
    button({ class: "button" }, () => onUrgency(URGENT), `Make it ${inWords("urgency", URGENT)}`),
    confirmation("Send it as a flash"),
  );
}

/** The words that the story sent last, in whichever item. */
export function latestWordsOf(items: readonly ItemHistory[]): SignOff | undefined {
  return items
    .map(({ lastWords }) => lastWords)
    .filter(({ words }) => words)
    .sort((a, b) => Date.parse(b.signedAt) - Date.parse(a.signedAt))[0];
}
