# An import put Word's comments into the story

**Found by** an independent tester, on three real nodes.

**How it showed.** A comment, "Our source is the deputy, so do not name her", became a paragraph, and a square bullet made "§ 12 dead".

**Cause.** The import knew nothing of Word's comments, its lists or Wingdings. The paste was a second reader, with other rules.

**Fix.** [HTML is read as a browser shows it](../../decisions/html-as-a-browser-shows-it.md). Both readers leave out the comments of Word, Excel and Google Docs, and say so.

**Test.** `HtmlCasesTest` and `html-cases.test.ts`.
