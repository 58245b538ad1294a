# A reporter's offline embargo was dropped in silence

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** A reporter shortened it offline, and was not told that the change did not count.

**Cause.** An embargo was checked only as it was typed.

**Fix.** The page says so.

**Test.** `true-messages.test.ts`, "the embargo which they set offline".
