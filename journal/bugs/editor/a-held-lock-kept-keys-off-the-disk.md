# A held lock kept keys off the disk

**How it showed.** While a stopped process held the lock on the browser's storage, up to 900 ms of keys were only in memory, and a crash lost them. An earlier build had kept them.

**Found by.** A reviewer, reading the changed tests.

**Cause.** [Spare writes were removed](../../decisions/storage-that-only-grows.md) once the page's own tabs could no longer hold the lock.

**Fix.** A key that is not in the log after 75 to 150 ms is copied to a second database, and the next page to load appends it to the log. The format and that step were still there, for upgrades.
Unlike [the first spare writes](../clients/spare-writes-were-missed-or-dropped.md), these are never reported as "on this laptop", and typing still stops after 900 ms.
They were still lost if another tab rebased a cloned laptop's log before any page had loaded, [until one rule replaced the cases](../../decisions/typed-keys-are-kept.md).

[Two more cases were fixed later](spare-writes-miss-two-cases.md).

**Test.** `offline.test.ts`, "keys that are typed offline beside a tab that has stopped mid-write", which kills the browser while the lock is held.
