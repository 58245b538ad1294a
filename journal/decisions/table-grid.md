# A table is a grid on the screen, and lines with tabs in the story

Every row shows every column, and a key goes into the cell that was pointed at. An edit changes the words in cells or adds and removes whole rows, and only commands change the columns.

## The problem

[Four rounds of guards](table-rule.md) kept what an edit left of a cell in its column. An independent tester still got wrong figures by ordinary use: 312 for 31, 2,0003, 32.723 and `9,975Liberal`.
The guards judged an edit once it was made, but the fault came before it. A row had only the cells that had been typed, so the place that a user pointed at often did not exist.

## Options

| Option | Result |
| --- | --- |
| A fifth round of guards | They cannot move a caret to a cell that is not there. |
| Tables as objects of their own in the CRDT | It would end the ties at a cell's edge. It needs new formats in every client, and scripts' plain text would need a mapping. Not tried. |
| A widget with a nested editor for each cell | Find, comments, cards, suggestions and carets would each need a second way in. Not tried. |
| CSS tables | A cell needs an element to hold the caret, and an empty or missing one has no text. Not tried. |
| Boxes and tab stops in ordinary lines | **Chosen.** Everything that works on text still works in a cell. |

## The rules

1. **Drawing.** A cell's words are a box, and its tab stops at the next column. The rules between columns belong to the row, so a short row shows them all. Widths are estimated from the letters, with no layout read.
2. **Missing cells.** The caret may be in a cell that its row lacks, and the first key pads the row. Padding at the click would let a reader's pointer change the story, and two people's clicks add two sets of tabs.
3. **Edits.** A delete key stays in its cell. A selection takes whole cells, and empties them. Enter adds a row at full width, which has characters and so stores its style.
4. **Pastes.** A block fills cells as in a spreadsheet. Whole rows are added, since a cut row that replaced another would be a loss.
5. **Lost carets.** A caret whose paragraph, row or cell has gone takes no key until it is placed again.

That deleted the guesses about whether two pieces read as one figure, whether a single cell is a row, and how many empty cells are room, and the undo that typed tabs again.

## What checks it, and what it costs

| Check | Size | Result |
| --- | --- | --- |
| `table-rule.test.ts`, against a spreadsheet's model and by following each letter | 100,000 edits a seed | Passed on seeds 1 and 13 |
| `two-in-a-table.test.ts`, two people in Chromium | 70 deeds a seed | Passed on seeds 1 and 2 |
| `restored-rows.test.ts` | 3,000 restores a seed | Found one fault on seed 1 and one on seed 13. Then passed on five seeds. |
| Four of the grid's browser tests on the code before it | | All four failed |

`two-in-a-table.test.ts` once typed into the row that it had clicked before. Its function for clicking a cell had scrolled the next row under the resting pointer by script, and the page aims a press at what was there half a second earlier unless the wheel has turned.
We read that cause from the code, and did not stage it. That function now sends a wheel event, and the next run passed.

The grid and undo's rule together added about 2,500 lines of source and deleted about 500.

We measured the page's processor time for a key in a story of two million characters, once each, on a machine with twice as much work as cores. In prose it was 24.6 ms before and 29.8 ms after,
and in a table of 500 rows 51.3 and 49.4 ms. The later build also had other changes to the page. One such pair settles nothing, and it was not repeated.

## What failed on the way

- **Suggested words inside a cell's box.** A screenshot of a phone showed a suggested figure under the next heading, outside its box. A cell with suggested words now has no box, or if it must wrap, one that goes on over its tab.
- **Tabs in spans.** Chromium types nothing into a `span` that holds a tab, so an input method's letters got a text node of their own. CodeMirror then rebuilt a table's wrapper if that node was at its start,
  which ended the composition and left "g5". The tab is now in an element of another name.
- **Boxes of a fixed width for tabs.** While an input method composed in an empty cell, the rest of the row slid left. Tab stops need no help.
- **Padding when a composition starts.** Chromium has already noted where to put its caret, so the letters went into two cells. The row is padded at the input method's key, which comes first.
  If there is no such key, the caret is put back, and the first letter may stay as it was typed.
- **Any text with line breaks as a column.** A pasted paragraph would have replaced a figure. Paragraphs from a page or a story are refused. Bare text says nothing of its source, and is taken for cells.
- **Equal widths as proof that a restore is safe.** See [that bug](../bugs/editor/a-restore-merged-two-rows.md).
- **A new row during a change of columns** [had no card](../bugs/editor/a-new-row-missed-a-new-column.md).

## One card for a row

Two people in different cells of one row still get a card. Ending a sentence at each tab would be one line of code. But if one changes the label Tory to Green while the other corrects its seats,
the row states what nobody wrote, and nothing would say so. A row is one statement, so we left the rule.

## What it leaves

- What is typed at a cell's very edge [can tie with a new row or column](../bugs/editor/a-cell-joins-a-row-that-is-added-at-once.md). A card opens.
- A suggested row is drawn in the last cell of the row above, and the menu's commands cannot be suggested.
- A row's last cell has no tab, so in a long one a suggestion may be drawn just past the cell.
- A screen reader gets announcements, and not table navigation, since the text is one editable box. No real screen reader or phone keyboard was tried.
