# A cell that was cut with its tab could not be pasted back

**Found by** nobody on record. It followed [the fix for cut cells](cut-cells-could-not-be-pasted-back.md), before any release.

**How it showed.** The paste was refused.

**Cause.** The last tab before the next filled cell never counted as room, even if the paste ended with a tab of its own.

**Fix.** It then counts.

**Test.** `tables.test.ts`, "their last tab can be pasted back".
