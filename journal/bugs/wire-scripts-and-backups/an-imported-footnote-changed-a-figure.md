# An imported footnote changed a figure

**Found by** an independent tester, on three real nodes.

**How it showed.** `12.<sup>3</sup>` reached a customer as 12.3.

**Cause.** An import spelled a raised figure out only straight after a digit, though a paste always did.

**Fix.** [HTML is read as a browser shows it](../../decisions/html-as-a-browser-shows-it.md), by the paste's rule. A plain body that has run the figures together is not taken either, unless the document is an export.

**Test.** `HtmlCasesTest`, and `HtmlReaderTest.aPlainBodyThatHasRunAFootnoteIntoItsFigureIsNotTaken`.
