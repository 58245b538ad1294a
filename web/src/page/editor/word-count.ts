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

/** Chinese and Japanese have no spaces, so each character is a word, as word processors count. */
export function wordsStartingIn(doc: Text, from: number, to: number): number {
  let words = 0;
  let before = doc.sliceString(Math.max(0, from - 1), from);
  for (const part of doc.iterRange(Math.min(from, doc.length), Math.min(to, doc.length))) {
    words += wordsStartingAfter(before.charCodeAt(before.length - 1) || 0, part);
    before = part || before;
  }
  return words;
}

const BREAK = 0;
const LETTER = 1;
const WORD_ALONE = 2;

/** It adds and does not branch, since no processor can predict where words end. */
function wordsStartingAfter(codeBefore: number, text: string): number {
  let words = 0;
  let last = kindOf(codeBefore);
  for (let index = 0; index < text.length; index++) {
    const kind = kindOf(text.charCodeAt(index));
    words += (kind >> 1) | (kind & ~last & LETTER);
    last = kind;
  }
  return words;
}

function kindOf(code: number): number {
  if (code < 0xa0) return (0x20 - code) >>> 31;
  if (isWordAlone(code)) return WORD_ALONE;
  return code === 0xa0 || (code >= 0x3000 && isWideBreak(code)) ? BREAK : LETTER;
}

/** Kana and ideographs. The rare ideographs that take two units count as letters. */
function isWordAlone(code: number): boolean {
  return (
    (0x3005 <= code && code <= 0x3007) ||
    (0x3041 <= code && code <= 0x30fa) ||
    (0x3400 <= code && code <= 0x9fff) ||
    (0xf900 <= code && code <= 0xfaff)
  );
}

/** The wide space and wide punctuation. */
function isWideBreak(code: number): boolean {
  return code <= 0x30ff || (0xff01 <= code && code <= 0xff0f) || (0xff1a <= code && code <= 0xff20);
}
