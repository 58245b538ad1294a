# A clipboard is a rectangle

Whatever is pasted in a table is first made into a rectangle of cells, empty ones included. Cell (r, c) of it then replaces exactly the cell r rows and c columns from the caret's, or the paste is refused and says why.

## The problem

Testers found seven ways in which a plain paste put figures under the wrong party ([the bug](../bugs/editor/pasted-cells-landed-in-the-wrong-rows.md)). The old property test passed, since it began at the text with tabs, and the faults were before that, in the reading of the clipboard.

## What was weighed

| Option | Verdict |
| --- | --- |
| Take the cells from the plain text alone | Not built. It loses raised figures and struck-out words, and a browser's plain text does not quote a cell's line break. |
| Take them from the HTML alone | Not built. Only the plain text says what the source showed, as with hidden sort keys. |
| Take the grid from the HTML and the words from the plain text, and refuse unless every letter is in exactly one cell | Built. A caption, a second table, or a row that only one of the two has is refused by that one count. |

## Where a clipboard does not say what it is

- **Lines with no markup** may be a column or paragraphs. We first thought of telling them apart by counting words, which fails for Chinese and for "Liberal Democrats". So a bare line with a letter and no tab may fill empty cells, but replaces no other cell's words. That refuses a column of names that is pasted as plain text over old names.
- **One bare value** may be a cell or some words for the caret. It is a cell if Sheets or our own copy says so, or if both it and the cell are bare figures, with no sign or unit. Any other two figures that would run together are refused, and all else is typed at the caret.
  We first took any figure that would run into the cell's words for a cell. A tester then typed "-", pasted "3.2" and got "3.2", and lost the "bn" of "12bn" in the same way. That was a new wrong figure, made by this fix.
- **Quotation marks around a line break** are a spreadsheet's, unless they hold a tab, or begin or end with the break. Those may be ditto marks, and are refused.
- **Our own copy of whole rows with their line breaks** is still added, since that is how a row is moved. So is one that ends the story, which has no line break to take: overwriting a row there would be the worse mistake.

## What it costs

A spreadsheet's whole rows replace the rows at the caret. To add them, the user adds an empty row at the end first, or selects the rows that they replace.
