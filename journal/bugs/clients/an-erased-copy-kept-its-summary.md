# An erased copy kept its slug, headline and opening words

**Found by** an independent tester.

**How it showed.** After a browser had erased a purged or restricted story, IndexedDB still had its slug, headline and opening words.

**Cause.** A copy is erased by writing one more head, and a write keeps the head before its own, in case the browser commits only part of it. That head has the story's summary.

**Fix.** Once a write that replaces entries has had its turn, the earlier heads go with those entries. If the tab dies in between, or 0.4.0 did the erasing, the next list of the laptop's stories finishes it.

**Test.** `logs.test.ts`: "an erased copy's words leave storage", which dumps the whole database.
