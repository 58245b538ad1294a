# A spare write lacked a colleague's batch

**How it showed.** Only in a unit test. If two writes to the log in a row were late, the second's spare write could lack a colleague's edit. After a crash, keys that built on that edit would not apply, and would be dropped.

**Found by.** A reviewer, reading the code.

**Cause.** A spare write also holds edits that arrived after the late write began. It is dropped once its keys are in the log, but those edits still counted as kept.

**Fix.** A drop forgets what was kept, even if that spare write is still under way.

**Test.** `spare-writes.test.ts`, "a colleague's batch is kept again".
