# An import of XHTML lost the rest of the story

**Found by** an independent tester, on three real nodes.

**How it showed.** Every paragraph after `<iframe/>`, `<script/>` or `<video/>` was lost, and so were words in CDATA.

**Cause.** XHTML was given to the parser for HTML, in which such a tag does not close itself.

**Fix.** XHTML is parsed as XML, and refused if it is not well-formed. `text/html` with such a tag or with CDATA is refused, and `dropped` says when an element held words.

**Test.** `HtmlReaderTest.xhtmlIsReadAsXml`, and the shared cases of `HtmlCasesTest`.
