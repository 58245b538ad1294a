# Two pastes left a story in an order that nobody could download

Nothing now comes between the pages of one transaction. Readers put off an edit that builds on half a transaction,
so stories that 0.2.0 stored in that order open as they are.

**How it showed.** An independent tester had sixteen people write a line, one paste 100,000 characters after it, and
another paste 10,000 between the two. No new laptop could open the story, and `restore` refused the whole backup.

**Cause.** `SnapshotPages` took the second paste as its next page once the first half of the first was sealed.
Readers keep that half back until its rest comes. A stamp usually names the paste's last step and prevents this,
but it has room for only 16 authors.

**Fix.** `SnapshotPages` remembers which transaction its pages leave unfinished. `TransactionAssembler` does the putting off,
in Java and TypeScript. A laptop keeps a receipt until its steps have applied, or a later one of that author comes.

**Tests.** `RoundTripTest`, and "edits that build on half a transaction" in `transactions.test.ts`.
