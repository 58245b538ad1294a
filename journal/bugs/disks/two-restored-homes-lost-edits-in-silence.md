# Two restored homes lost saved edits in silence

**How it showed.** Two homes saved an edit that the third never heard of, and both were restored
from backups. Reads succeeded without it.

**Cause.** A copied folder counted another as a source, so that a cluster could be moved to new
disks.

**Fix.** A copy of a folder that has run counts no other such copy. The shard answers "not now"
until an operator runs `cluster recover`, with `--trust-copy` if the copies are current. Folders
that have never run may still rely on each other.

**Tests.** `OldDisksTest.twoRestoredHomesAnswerNotNowUntilAnOperatorAcceptsTheLoss`.

**Cost.** Moving two homes to new disks at once needs `--trust-copy`.
