# A slow disk's queue was counted a tick late

**Found by** a change that let pastes reach a home sooner. `MemoryInTransitTest` then counted 89.5 MB on a home whose disk had stalled, where 88.1 are allowed.

**Cause.** A home refuses pastes while its heap has no room for the edits that wait for its disk. But the heap's count of those edits was brought up to date only at each tick, so all that came in 100 ms got in.
Before the change, eight seeds reached 85.1 to 87.9 MB, so the test had passed narrowly. After it, four of the eight failed.

**Fix.** A queue that is large enough to matter is counted each time that it is judged. On that same code, the eight seeds then reached 76.6 to 77.7 MB.
Later changes of timing had hidden the fault again, so on the newest code they reach 79.8 to 85.1 MB with the fix and without it.

**Test.** `MemoryInTransitTest`.
