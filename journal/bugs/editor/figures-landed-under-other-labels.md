# Figures landed under other labels, and their tables went out unchecked

**Who found it.** An independent tester of the page, in eight kinds of scene, none of which needs a fault.

**How it showed.** Two people filled one cell a moment apart, and it read 2222. A figure was typed, restored or accepted in a row that a sort had given to another party. A row was pasted or brought back under new or swapped headings.
Keep left one party twice. Headings under a title row were changed beside an offline colleague's new row. A script could sign off every one of those tables.

**Causes.** The node knew only the stamps, which say that all these writers had received the other change. The page followed a cell by its tabs, which a sort or a swap leaves in place.

**Fix.** There are two rules.

1. An edit that was chosen earlier claims the changes since then to its cells' *labels*: their headings, and the words of their row (`cell-labels.ts`). That holds for a caret, a cut row, an undo and a restore. An undo or a restore of the headings claims the changes under them.
2. A node counts the page's claims. An edit that claims a step of its own table needs an editor's check, and so does a Keep (`BlindEdits`).

A node refuses to accept a suggestion whose labels have changed, since the acceptance is made where no page can claim for it. Headings may stand under two rows of titles.

A second tester got past the first version with Tab or a change of focus just after a sort, and with a heading or a row's name that was retyped before an acceptance. Those count too. Indented paragraphs, which it refused needlessly, do not.

**Test.** `blind-edits.test.ts`. The tester's scenes showed each case before, and pass.

**Limits.** The figure still lands there: it is only kept off the wire. Changes of one's own are claimed only by a restore. A table with no row style gets no claims for labels.

**Cost.** A key in a row where a robot has changed any figure since the caret was placed opens a card, as promise 27 says, and so the table needs a check. In a table with no headings, so does a change to the first row's cell in that column.
