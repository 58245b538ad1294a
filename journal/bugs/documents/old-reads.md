# The README said that a read is never old

**Found by** an audit, which compared the pages.

**How it showed.** Promise 12 and limits.md list cases in which it is.

**Cause.** None is on record.

**Fix.** The README links to those limits. [One further case](../disks/a-revert-and-a-reboot-fooled-the-witnesses.md) was fixed in the node.

**Test.** None. No test compares what pages say.
