# Two restores doubled a paragraph

**Found by** an independent tester.

**How it showed.** Two people restored the same paragraph, one after the other, and it was there twice.

**Cause.** The first restore's characters are new, and a restore leaves a sentence that is wholly new.

**Fix.** Each restore and undo [notes which characters it copies](../../decisions/comments-follow-ids.md). A selection is refused if such a copy stands in its place, also once it has been edited.
Restoring a whole version types nothing that has been typed right there since History was opened. Two restores that are unaware of each other still give two copies.

**Tests.** `history.test.ts`, "a paragraph that two people restore", and `restored-rows.test.ts`, "not restored a second time".
