# A PUT gets 413 in a very long story (open)

**Found by** the author of [the fix for junk in a history](junk-stopped-every-put.md).

**How it showed.** It does so from about 30 million visible characters, or five million pieces.

**Cause.** A PUT compares the visible text as a string, and that needs more memory than a node lends one user.

**Fix.** None.

**Test.** `HeavyStoryPutTest.aPutIsTakenInAVeryLongText` is expected to fail.
