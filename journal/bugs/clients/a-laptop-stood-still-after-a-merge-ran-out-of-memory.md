# A Java laptop stood still after a merge ran out of memory

**Found by** two independent testers, one by reading and one on real nodes.

**How it showed.** A `tail` with a heap of 32 MB logged a warning during a backlog, stayed running, and printed nothing more of that writer, not even a correction.

**Cause.** The error was thrown on the event loop in place of the merge's answer. The loop only logs, so `Download` waited for good, and the story counted as live. An error in a timer or in reading a file was as silent.

**Fix.** A merge works on a copy, so one that runs out of memory is given up, and its edits are placed one by one. If the laptop's own thread runs out of memory, or background work throws anything else, `FailureGuard` halts the laptop.
It closes its stories, keeps its folder, and tells its listener. `tail` then exits with that reason.

**Tests.** `LaptopKeepsEditsTest.aBacklogThatThereIsNoRoomToMerge…` and `aLaptopWhoseWorkHasFailed…`, and `FailureGuardTest`.
