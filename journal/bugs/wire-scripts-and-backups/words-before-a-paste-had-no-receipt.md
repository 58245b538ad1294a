# The words before a large paste seemed to have no receipt (no bug)

**Found by** an audit of this journal.

**How it showed.** It never did. By reading, a laptop whose download broke inside a paste could not return its author's earlier words after a restore.

**Cause.** The reading was wrong. Pages and live batches already end before a transaction that they cannot hold.

**Fix.** We sent those words in a chunk of their own, and [took that out again](../../decisions/a-restore-is-a-merge.md).

**Test.** `CatchUpReceiptsTest`, which passes with and without that change.
