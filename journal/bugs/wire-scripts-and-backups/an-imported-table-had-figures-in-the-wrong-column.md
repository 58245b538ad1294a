# An imported table had figures in the wrong column

**Found by** an independent tester, on three real nodes.

**How it showed.** A `rowspan` that reached past its `thead` moved the later rows one column right, so 40 injured stood under Dead.

**Cause.** Spans did not end with their group of rows. A foot that was written first also came first, and `colspan=999` refused the story.

**Fix.** `HtmlTable` lays the whole table out before any of it is written, as a browser does.

**Test.** `HtmlCasesTest`, whose columns `html-cases.test.ts` checks against Chromium's.
