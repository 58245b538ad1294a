# Tombstones at the ends of cells

The page leaves a deleted character at the end of each cell that it makes, and puts a new row or column after it. A digit that a colleague adds goes before it, so it stays in its own cell, but 95% of the wrong merges remain.

## The problem

[The refusal at the sign-off](crossed-tables-wait-for-an-editor.md) keeps a wrong table off the wire, and does not make it right. This was one attempt at the merges themselves, with no change to any format or to the order of ties. It was to be kept only if fewer tables were wrong, and none became more plausible.

## The oracle

`table-desk.ts` has two or three people make one or two seeded edits each with the page's own commands, of which half are structural. It judges by the row and the column for which each letter was typed, as the node's oracle does. A wrong table is *plausible* if all its lines still have the same number of cells.

| 3,000 merges in a table that the page pasted | Right | Obviously wrong | Plausibly wrong | Seeds that got worse |
| --- | --: | --: | --: | --: |
| Before | 1,969 | 605 | 426 | |
| Rows and columns go past tombstones, and no more | 1,969 | 605 | 426 | 0 |
| **That, with a tombstone at each new cell's end** | **2,024** | **599** | **377** | **0** |

In a table that a script made, no seed's verdict changed. Tombstones alone were not run, since a new row would go before them, where the digit goes.

## What was weighed and not built

| Option | Why not |
| --- | --- |
| Add a row after the line break, and not before it | It would save a row that is added below a deleted one. But it ties with the next row's first cell, so some merges that are right would become plausibly wrong. |
| A tombstone at each row's start too | Words go before tombstones in every released client, so a script's would land in the new row. |
| Delete the tab on the other side of a column | Three columns have two tabs, so some pair of deletes always shares one. |
| Mend the table after the merge | A page would delete and type by itself, and two tabs would each do it. |

What remains is a deleted row or column that meets any edit in it, and a new row that meets a change of columns. Each needs a cell to have an identity, so that a character can be hidden or a tab supplied by the reader. That changes the meaning of a position in every client.

## What it costs

- Each new cell takes two more steps. A paste of 2,000 cells took 100 to 200 ms once warm, against 12 to 27 ms without, on shared cores. So an edit that makes over 2,000 cells gets no tombstones.
- Tables from scripts, imports and earlier releases gain nothing, except in the rows and columns that the page adds.
- A row that its writer adds straight after typing that cell's last digit continues her run, and goes before the tombstone. Promise 10 forbids anything between the two.
