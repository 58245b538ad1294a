import { ON, type Span } from "../../laptop";
import type { AlignedText } from "./aligned-text";
import { type CopiedPage, type Letters, WORD_LABEL } from "./copied-page";

/** Word's second level has the letter "o". */
const BULLET = /^([^\p{L}\p{N}]|o)?$/u;

interface Item {
  readonly element: Element;
  /** In the HTML. The others are in the plain text. */
  readonly letters: Letters;
  readonly words: Letters;
  /** The bullet or number that the plain text has, which may be nothing. */
  readonly label: Letters;
  /** As the source showed it. None for a bullet, or if the copy cannot prove it. */
  readonly number: string | undefined;
}

/**
 * Turns the page's list items into styled paragraphs, and takes their bullets and numbers out of the
 * text. A story numbers its lists 1, 2, 3, so any other numbers stay in the text, and a list whose
 * numbers are unknown gets bullets.
 *
 * @returns a span for each item that is styled, by letters of `text`
 */
export function styleLists(
  page: CopiedPage,
  text: AlignedText,
  numbers: ReadonlyMap<Element, string | undefined>,
): Map<Element, Span> {
  const lists: Item[][] = [];
  for (const [element, letters] of page.elements) {
    const wordLabel = element.matches("p") && element.querySelector(WORD_LABEL);
    if (!wordLabel && !element.matches("li")) continue;
    const from = (wordLabel && page.elements.get(wordLabel)?.to) || letters.from;
    const words = text.find({ from, to: letters.to });
    const label = words && text.labelBefore(words, from - letters.from);
    if (!words || !label) continue;
    const shown = text.read(label);
    const isBullet =
      BULLET.test(shown) || (shown.length === 1 && !!wordLabel && page.isInSymbols(wordLabel));
    const number = isBullet ? numbers.get(element) : shown.replace(/[.)]$/, "");
    const last = lists.at(-1)?.at(-1);
    if (last?.letters.to !== letters.from || !last.number !== !number) lists.push([]);
    lists.at(-1)?.push({ element, letters, words, label, number });
  }
  const isTrue = ({ number, words }: Item, index: number) =>
    !number || (number === String(index + 1) && text.isOneLine(words));
  const spans = new Map<Element, Span>();
  for (const items of lists.filter((each) => each.every(isTrue))) {
    items.forEach(({ element, words, label, number }, index) => {
      text.changeLetters(label, () => "");
      text.changeGaps({ from: label.from + 1, to: words.from + 1 }, () => "");
      text.changeGaps({ from: label.from, to: label.from + 1 }, (gap) =>
        index > 0 ? "\n" : gap.replace(/[^\r\n]/g, ""),
      );
      spans.set(element, {
        from: words.from,
        to: words.from + 1,
        style: number ? "number" : "bullet",
        value: ON,
      });
    });
  }
  return spans;
}
