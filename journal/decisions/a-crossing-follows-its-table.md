# A crossing follows its table

A table with an unchecked crossing stays refused when paragraphs split it, when it is moved or copied within its story, and when the story is archived. The node finds the first two from the history alone, and a successor carries a note of its crossed tables.

## The problem

[The refusal](crossed-tables-wait-for-an-editor.md) judged each run of rows by its own steps. A row that a paragraph had cut off, a pasted copy and a successor's text each have a history with no crossing, so a wrong table could go out from any of them.

## Split tables

| Option | Verdict |
| --- | --- |
| Judge all tables within some paragraphs of each other together | Not built. It stops every two people in neighbouring tables, and has a distance to tune. |
| **Two runs are apart only if all the tabs of one were typed in sight of two line breaks between them** | Built, in `Table`. Tables that were made apart stay apart, and the halves of a split one are judged together for good. |

## Moved and copied tables

| Option | Verdict |
| --- | --- |
| Read the page's notes of what a paste copies | Not built. Scripts, Java laptops and plain pastes write none. |
| Doubt every row that is written while any table has an unchecked crossing | Not built. One deleted paragraph with a tab would stop all later tables. |
| **Doubt a paste if half its rows are subsequences of a doubted table's letters** | Built, in `CopiedRows`. It errs towards refusing, most of all beside a table with a long history. |

We first asked whether the copy's writer had seen the check. That failed its first test: an annotation has no stamp, so nothing names it. So the copy's writer must have seen the steps that the check names, which include any mend. Comparing only Lamport times was wrong: a tester's offline copy was later than the mend that it lacked, and went out.
We also first searched stamps for whether the crossing had seen the copy. Lamport times do as well, since a copy cannot hold a later step, and they cost no search.
A check of what a cut left behind must not free the copy, so a check counts only if it is earlier than the cut.

## Archived tables

Refusing to archive would block the removal of a banned name, which cannot wait for an editor. So the successor has an annotation that names the steps of each refused table. A story with no such table gets the same successor as before.
With `--without`, positions differ, so one refused table puts all of the successor's tables in doubt.

## What it does not do

- A table that is pasted into another story, or exported and imported, is its writer's own there.
- A check of a card names no mend. So a copy from before the mend is freed by it.
- A copy in which most rows were changed by the same edit is not recognised, and neither is a table of one column.
- Restoring a version from before a mend and its check brought the wrong table back, where it counted as checked. That [was mended later](../bugs/editor/a-restore-undid-a-checked-mend.md).

## The cost

A sign-off whose words touch a table reads all of the story's tables, and not only those that it touches. Sign-offs of prose cost what they did.
