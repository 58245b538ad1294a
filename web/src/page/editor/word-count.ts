import { StateField, type Text } from "@codemirror/state";

/** How many words the text has. A change costs its own length, not the story's. */
export const wordCount = StateField.define<number>({
  create: ({ doc }) => wordsStartingIn(doc, 0, doc.length),
  update(words, { changes, startState, newDoc }) {
    let sum = words;
    // A change can also make or unmake a word that starts just after it.
    changes.iterChangedRanges((oldFrom, oldTo, from, to) => {
      sum += wordsStartingIn(newDoc, from, to + 1);
      sum -= wordsStartingIn(startState.doc, oldFrom, oldTo + 1);
    });
    return sum;
  },
});

export function wordsStartingIn(doc: Text, from: number, to: number): number {
  const text = doc.sliceString(Math.max(0, from - 1), to);
  let words = 0;
  let afterSpace = from === 0;
  for (let index = 0; index < text.length; index++) {
    const code = text.charCodeAt(index);
    const space = code <= 0x20 || code === 0xa0 || code === 0x3000;
    if (afterSpace && !space) words++;
    afterSpace = space;
  }
  return words;
}
