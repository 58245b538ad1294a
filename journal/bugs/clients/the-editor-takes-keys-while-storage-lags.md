# The editor keeps taking keys while its storage lags (open)

Promise 5 says that a laptop whose disk stalls soon takes no more edits. The editor takes them all, so a crash can lose many keys that
are older than 250 ms.

**Found by** the [check of the promises](../../runs/promise-checks.md), twice, on a badly overloaded machine. A Chromium that was killed came back
without such keys.

**Cause.** An edit never waits for storage. A write takes as long as the disk and the browser's other processes do, and the keys that are
typed meanwhile wait for the next one. They are lost only if no node has them either. The page does not count them as "on this laptop", asks before it
is closed, and warns once a write has taken 5 s.

**Why it is not fixed.** [Spare writes](a-stopped-tab-kept-others-from-storing.md) get round a lock, but need the same disk. A Java
laptop makes its caller wait, and a page cannot make a typist wait: it can only drop keys. It would then drop some at every lag, with or
without a crash, and take keys again in the middle of a sentence. A quote that has lost its "not" is worse than one that has lost its end,
so that was not built.

**Test.** `storage.test.ts`, "while storage lags", stalls every write. It is expected to fail.
