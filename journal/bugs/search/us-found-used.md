# A search for "US" found "used"

**Found by** an independent tester.

**How it showed.** `US` and `U.S.` listed "Police used tear gas", and `gas -US` left it out.

**Cause.** Porter's stemmer cuts "use", "used" and "useful" to "us", and likewise "aged" to "ag".

**Fix.** Such a word keeps its "e", in `SearchTerms` and in the page. "OKed" and "axed" are stemmed as before, so `OK` and `ax` still find them.
`US` still finds the pronoun, since a search ignores case.

**Tests.** `StoryIndexTest.aShortWordIsNotTakenForInitials`, and `search-terms.test.ts`.

**Cost.** Two anchored patterns are tried on each word. Not measured. Each node builds its index again. At first the rules kept their version, and an independent tester found that an index from just before then missed "used".
