# Sentences that a laptop made again after a restore were not marked

**How it showed.** In a test by a second reader. Ben wrote "not", and Ana "guilty" after it. After a
restore her laptop came back first, and the story said "He is guilty." with no mark. Marks that such
a sentence had before were gone too.

**Cause.** A recovery's edits have new stamps, which say that their author had seen everything.

**Fix.** The review marks every sentence with an edit of a recovery, a Java laptop's or a browser's,
until one check covers those edits. It knows them by the notes that follow them.

**Test.** `recovery.test.ts`, "a sentence with words that were made again is marked".

**Cost.** It marks more than is merged: all that a user wrote since the backup, if it had to be made
again. Each recovery has every open page scan the story again. Not measured.
