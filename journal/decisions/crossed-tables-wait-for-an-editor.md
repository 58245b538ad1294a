# A table in which edits crossed waits for an editor

A node refuses to sign off a table in which two unaware edits met in one row, or met a change of its headings or columns, until one editor's check names both. The rule lives only on the node, in `TableCrossings`, so it binds scripts too and has no twin to disagree with.

## The problem

Three releases patched the ways in which tables merge, and seats of 8 still became 82,100 ([the bug](../bugs/editor/a-wrongly-merged-table-reached-the-wire.md)). In a reviewer's experiment with the real commands, 2,662 of 7,893 concurrent merges gave a wrong table. With a script's columns, 215 of those had no card.

## The options

The reviewer ran or estimated each on six cases: a deleted row with a new column, with a new row and with a correction; a digit at a cell's end; a new row with a new column; and two Keeps.

| Option | Cases closed | Lines, estimated | What it changes |
| --- | --: | --: | --- |
| A flag in the tie rule | 1 | 700 | Edits, both protocols and every store |
| Invisible anchors | 2, in new tables only | 400 | Nothing |
| Cells with identities | 5 or 6 | Over 3,000 | Every format, and the meaning of a position |
| Commands that the node orders | 4 | 500 | No table could be typed offline |
| Deleting the break before a row, and not the one after | 1 | 5 | Wrong merges fell from 34% to 31%, but the obvious `100Green` became the plausible `35100` |
| **Refusing at the sign-off** | **6, for the wire** | **450** | **A new 409** |

## What the oracle found

`TableDesk` gives each letter the row and column for which it was typed, and knows nothing of stamps. Over half of its edits are structural.

| Of 3,000 seeds | Merges |
| --- | --: |
| Concurrent merges | 4,714 |
| Wrong tables | 2,108 |
| Wrong tables that were not refused | 0 |
| Right tables that were refused | 1,964 |

A search of 55,000 seeds missed none of 38,559 wrong tables. Each of the first three ways to cross was taken out in turn, before the oracle changed headings. The oracle then failed at seed 0 without rows, at seed 107 without columns, and at seed 1,466 without the bounding line breaks.

The prototype had no paragraphs beside its table. A digit at the last cell's end can land beyond a colleague's new line break, in a line with no tab, and so leave no step in its row. So the breaks that bound a table also cross with the paragraphs beyond them. We first looked at only one, and seed 23,058 of a longer search put the digit after two new paragraphs. Any break between the two counts, or a later paragraph at the edge would hide the crossing.

A tester then found that columns can change with no step on a tab. An editor swapped Votes and Seats by a paste while an offline reporter added a row, and 700 seats went out. So a step in the first row crosses every unaware step of the table,
and a transaction that changes several rows crosses a new row, which covers a table whose first row is a title. The oracle had no such edit, and failed at seed 34 once it had. Seed 2,477 then showed that a colleague can add a row above the headings at the same time, so every row that was ever the first counts. The figures above include that edit.

Writers who take turns are not refused, unless their stamps do not show it. A Java laptop that goes on from its own last key within ten seconds writes no stamp, which one seed of 55 met. Cards have the same limit.

## Bounding the work

- The actions of a row are sorted by Lamport time. Each is compared with those before it, back to the first that it had seen and that had itself seen all before. With no concurrency that is one search for each action.
- A search reads the earliest burst that it has reached, and not the latest. So it jumps over the hours between two edits of a row, if anybody was typing throughout.
- A robot has a new author for each write, which leaves nothing to jump by. So the table's actions are first cut into chains, in which each saw the one before, and two of one chain need no search.
- If four million reads do not finish it, the table is refused with all its steps, and a table that one editor has wholly checked needs no search.
- Otherwise the refusal names the steps that crossed, and those of the table that no editor has checked. Naming all would store tens of kilobytes for each check on an election night.
  We first named only those that crossed. That check split the table's card in two, and the dialog then said that a new card had opened.

| Story | One walk of the text, ms | The rule, ms |
| --- | --: | --: |
| 2,000 characters, no tab | 0.2 | Under 0.1 |
| 20 rows, with 200 changes by three people | 1 | 1 to 4 |
| 20,000 rows, with 20,000 changes by ten people | 5 to 8 | 220 to 280 |
| 3 million characters in a million scattered keys, no tab | 800 to 1,400 | 22 to 52 |
| The same with 200 rows, and 5,000 changes in them by 150 people | 680 to 870 | 920 to 1,400 |

These are four runs each on three shared cores, with no concurrency in the stories. A sign-off already takes several walks. The rule adds its time to each sign-off of words, off the core thread, and nothing to holds, kills or keys.
Before it looked for any tab first, the story with none cost 830 to 900 ms.

## What it does not do

- An editor can check a wrong table. Her check of a card counts too, if it names both steps.
- Split, moved and archived tables have [rules of their own](a-crossing-follows-its-table.md).
- Words that land beyond more than 30 new paragraphs are not found.
- A table of one column has no tabs, and counts as prose. A paragraph with a tab in it counts as a table.
- The refusal is a 409 and never a 422, since the ledger keeps a 422 for good. The page adds the check to the version that the editor read, so later typing cannot starve her. It does not send by itself, so she can also release a robot's table without sending it.
