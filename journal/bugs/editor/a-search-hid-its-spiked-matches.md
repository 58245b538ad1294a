# A search hid its spiked matches

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** It did so if live stories matched too.

**Cause.** Spiked matches were offered only for an empty list.

**Fix.** They are offered below the others.

**Test.** `true-messages.test.ts`, "also offers the spiked ones".
