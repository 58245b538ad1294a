# A quiet text forgot that a correction was taken in

**Found by** an independent tester, on three real nodes.

**How it showed.** After 102 unchanged PUTs an editor corrected the text, and the robot took that in with `put --if-match`. Its next plain `put` exited with 1.

**Cause.** A [quiet text](../../decisions/repeated-puts.md) recorded no PUT that found its words there, even if a laptop had changed them since the last record.

**Fix.** A PUT goes unrecorded only if the last record has the same text.

**Test.** `ReplacementTest.aCorrectionOfAQuietTextCanBeTakenIn`.
