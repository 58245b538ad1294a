# Slow storage stopped a test's typing

**Found by** an independent tester.

**How it showed.** With storage held for 1.3 s, 6 of 12 keys were typed.

**Cause.** A write of 900 ms stops the typing, and browsers' profiles shared a disk with the Java tests.

**Fix.** Those profiles are in memory, if there is room.

**Test.** `offline.test.ts` and `sign-out.test.ts`.
