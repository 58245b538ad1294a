# A woken copy was called fresh

**How it showed.** A laptop slept for three hours and woke on a silent line. After one key, its old copy said "Copy from" the present time.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** A story counts as live until its node is missed, and a live story was dated by the clock.

**Fix.** The date is when the laptop sent the last ping that its node answered, for fetched stories too. The time of the last message would not do, since one can wait in a buffer through a sleep. So the date can be 30 s earlier than before.

**Test.** `keep-offline.test.ts`, "a laptop that wakes".
