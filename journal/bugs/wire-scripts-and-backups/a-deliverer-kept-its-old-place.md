# A deliverer that got its turn back kept its old place

**Found by** a reviewer, on real processes.

**How it showed.** It woke after the other had delivered, saved its place and stopped. The customer got 1, 2, 3, 2, 3.

**Cause.** It dropped its pushers only when it was told that it had lost the turn.

**Fix.** After a lapse it draws a new ticket, and reads its places again.

**Test.** `TurnTicketTest.oneThatWakesBeginsAgain…`.
