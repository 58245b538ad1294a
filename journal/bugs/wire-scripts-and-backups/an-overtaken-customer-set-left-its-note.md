# A restore brought back a customer's replaced record

`customer set` now holds a lock for its customer, from its first request until its note is saved. A second one is refused meanwhile.

**How it showed.** An independent tester paused one `customer set` while it waited for its answer, and ran another that dropped a desk and replaced the URL and the secret. After a restore, the customer had the first record again.

**The cause.** The command that ended last overwrote the customer's note, whichever record the cluster had taken last.

**Other options.** Ordering the notes by their tags fails across restores, which start the tags anew. Asking the cluster again before the note is written fails if the cluster is gone by then, which is when the note matters.

**What it costs.** A suspended command keeps its customer from being set from that folder, until it is ended.

**Not tried.** By the code, a command that is paused across both a change over HTTP and the start of a backup still leaves a note that overrides that backup.

**The test.** `CustomersAfterRestoreTest.noCommandOvertakesOneThatHasYetToNoteTheSameCustomer`.
