# HTML is read as a browser shows it

An import first works out what a browser shows of a page, with the page's own style sheets, and only then writes that as a story. It shares one file of cases with the editor's paste, and Chromium's layout and pixels vouch for each case.

## The problem

The import and the paste were two readers with two sets of rules, and each had only tests that its author had thought of. A tester's ordinary files lost the rest of a story, made 12.3 of a footnote, moved a column and sent out a margin note.
The import applied no style sheet, though Word, Excel and Google Docs all raise, strike out and hide by class. Of the first 70 shared cases, release 0.4.0's import fails 56.

## The options

| Option | Verdict |
| --- | --- |
| Mend the five reported cases in the single walk | It decided each element as it came, so it could not put a foot last or know whether a span's words are a figure without reading them again. That was also what made it quadratic. |
| Go on ignoring style sheets, and say so in `dropped` | A footnote of Google Docs then joins its figure, in a story that got 201. |
| Refuse every page with a style sheet | That is every file of Word. |
| A browser, or the page's own reader, on the node | A node would need Chromium or a JavaScript engine, and would run strangers' pages in it. |
| A library for CSS | Not tried. All that we need is to cut rules apart, past whatever Word invents. |
| jsoup's selectors | Tried, and taken out after half an hour: [one match cannot be stopped or counted](../bugs/quotas/one-selector-ended-a-node.md). |
| **A tree of what is shown, and then a writer** | Chosen. |

## The oracle

`drawn-text.ts` asks Chromium for the box of each piece of text, and takes a screenshot. A piece is shown if its pixels have two colours, raised if it stands 2 pixels above the start of its line, and in a column by its cell's left edge. It knows no tag and no property.
Each case's text must have just those letters. A case that departs from the browser says why, as a reviewer's comment does. The same cases are then pasted, through Chromium's real clipboard and as written.

## Where we depart from the browser, or refuse

- A browser shows comments under the text, and we leave them out. It shows `<del>` plain if a style says so, and we keep it struck out.
- A rule that may hide, strike out, raise or add words, and whose selector or condition we cannot work out, refuses the page. So do a collapsed column and figures that are drawn backwards.
- White words with no background are hidden in an import, and kept in a paste, since a copy does not say what was behind them.
- A paste has no words that a style sheet draws, since no browser copies them.

## Wrong guesses

- We took an export's two bodies for proof that its plain text is true. But an agency's `12.3` beside `<p>12.<sup>3</sup></p>` has the same shape, so only a document with all the marks of an export is trusted so.
- We took white words on a white background for hidden in a paste too. But Chromium gives a copy's outermost elements the page's colour even through a picture, so a white headline over a photograph would have been lost. An import still takes those for hidden, and says so, if the picture is another element's.
- We expected jsoup's parser for XML to report an element that is not closed. It forgives that, and so the import looks for each end tag's position.
- All the markup of Word, Excel and Google Docs in the cases is written from our knowledge of it, and none was captured from those programs.
