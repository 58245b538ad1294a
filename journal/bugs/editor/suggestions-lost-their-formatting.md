# Suggestions lost their formatting

**How it showed.** A moved 10⁶ became 106, and a pasted list lost its numbers.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** A suggestion stored only plain words.

**Fix.** It stores the styles that typing would have given, and the node makes those marks.

**Test.** `exact-suggestions.test.ts`.
