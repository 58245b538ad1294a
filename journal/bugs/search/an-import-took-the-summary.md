# An import took a story's summary, and split its formulas

**Found by** an independent tester, before the release.

**How it showed.** With a `summary` body before the `main` one, the story was the summary. `3½` in MathML became three paragraphs, and so did a sentence with NITF's `<org>`. Word's `m` in the font Symbol turned 10 μg into "10 mg".
A search in „these“ or «these» marks was no phrase, and `1200` missed a German "1.200".

**Cause.** The reader ignored a body's role, took each unknown tag for a block, and ignored fonts. Search knew only English marks and separators.

**Fix.** Only bodies of the story's own role count, and several roles with no `main` are refused. An unknown tag is on the line in running text, where `[?]` already keeps figures apart. Formulas and the font Symbol are spelled out.
A long figure is also sought in groups of three in other languages' fields, so no index changes.

**Tests.** `NinjsReaderTest.aSummaryIsNeverTakenForTheStory`, `HtmlReaderTest.aPageKeepsItsFacts`, and two in `StoryIndexTest`.
