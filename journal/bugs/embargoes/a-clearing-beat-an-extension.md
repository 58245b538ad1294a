# A clearing with `If-Match` beat an extension

An independent tester found it on real nodes. Two PATCHes in the same instant both got 200, and about half of 40 stories were left with no embargo.

## The cause

The tag was checked before the edit was offered. Neither edit had seen the other, so their authors broke the tie.

## The fix

The condition is saved with the change, which names the one that it follows. Every copy passes it over if another has come between.

| Other option | Why not |
| --- | --- |
| A turn in a ledger, as a PUT takes | Laptops take no turns, so an extension from the page would still lose. |
| Read again after saving, and mend it | A crash in between leaves the embargo cleared. |
| Let the later of any two concurrent times win | Stored stories would be read differently. |

## The test

`embargo-changes.tsv`, in both languages. The tester's race was rerun on real nodes.
