# An editor was not told that her kill was too late

**Found by** an independent tester.

**How it showed.** A kill was sent 2 s before an embargo's end, to a node that was paused for 2.5 s. A customer had the words, and `tooLate` was empty.

**Cause.** The ledger asked only when a node had taken the kill.

**Fix.** For `tooLate` alone it also goes by `signedAt`.

**Test.** `SigningTest.aKillThatComesAfterTheEmbargo…`.
