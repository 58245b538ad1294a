# An accepted suggestion broke paragraphs' styles

**Found by** an independent tester, from public reports about other editors.

**How it showed.** A new item split a numbered list, which began again at 1. A join turned a plain paragraph into a subhead.

**Cause.** A suggestion stored only plain words, [as for inline styles](suggestions-lost-their-formatting.md).

**Fix.** It stores the style of each paragraph that its words will be in.

**Test.** `exact-suggestions.test.ts`, "come out the same, typed or suggested and accepted".
