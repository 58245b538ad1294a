# One rule keeps a table's cells

What an edit leaves of a cell stays in its row and its column, and apart from every other cell. One function applies that to each edit, whichever key,
paste, drop or replacement made it, and whether it is typed or suggested.

[The grid](table-grid.md) has since replaced most of this.

## The problem

A table is lines with tabs, so any edit can join two figures or put one under another heading. Three testers in a row found such edits. Each had been
patched where it began: four key bindings, and a function for pastes. Selections, cuts, drops and input methods had no guard.

## Options

| Option | Result |
| --- | --- |
| Guard each key and paste | What we had. The new random test fails on it within 80 actions. |
| Make the edit, and warn | A notice is missed, and the figure is saved. |
| Refuse every edit that has a tab or a line break in it | Nobody could clear two cells, or paste a row. |
| Spare the tabs and the line break that other cells need, and refuse what still does not fit | **Chosen.** It is what a spreadsheet does with a delete. |

The tabs are spared, and not typed again. Two people who cleared the same cells at once would otherwise each add a tab.

It has two callers: the editor's last transaction filter, and suggesting mode, which gives it the text as its user wants it.

## What checks it

The oracle gives every character a letter of its own, and compares each one's row and column before and after. `table-rule.test.ts` runs 30,000 edits against it,
and `tables.test.ts` 80 actions in Chromium, both typed and suggested.

## What it costs

- A column in the middle cannot be added or removed while the rows have their style.
- Undo, Keep, History's restores and scripts are exempt, since each must give an exact wording.
- Lines with tabs and no style are no table, except to a spreadsheet's cells.
- It sees one user's edit, and so not [two that meet at a row's edge](../bugs/editor/a-cell-joins-a-row-that-is-added-at-once.md).
