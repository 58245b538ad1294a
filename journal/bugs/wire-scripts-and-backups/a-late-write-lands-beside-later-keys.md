# A script's unanswered write can land beside later keys (open)

**Found by** a review of the design. An audit showed that the 30 s were no bound while no two homes are up.

**How it showed.** In the simulator, a home logs a write and fails. The others save a key and answer a read. The home returns, and the write lands.

**Cause.** A home votes for every valid edit, in any order.

**Fix.** None. We built [two prototypes](../../decisions/script-writes.md#built-and-left-out). One left a write unsaved with a home down, and the other refused a healthy write.
[No rule can close it wholly](../../decisions/script-writes.md#a-third-try-and-a-proof) while writes merge with live typing.
An independent tester [found](../../runs/limits-checked.md#a-third-reading) that this makes it a limit for a PATCH, which must merge. It stays open for a PUT, which may be refused.

**Tests.** `LateWriteTest` has the expected failure, and the cases that a cure must keep.
