# Open: a disk that was given up brings back a kill that customers never get

This is open. It needs two lost disks, `cluster recover`, and then one of those disks again.

**How it shows.** A tester of [the repair](bug-a-recovery-undid-a-kill.md) killed an item while one home was down, took away the
other two disks, and ran the command. The kill was gone, as the guide warns. After 135 more sign-offs, one node was started on its
old disk. Every node then listed the kill in its story, but a customer that went on with its cursor never got it. By reading, a former
home that was given up with `--without` does the same.

**Cause.** The kill's entry returns to a volume that cursors have left. A writer would have filed it again, but a disk does not,
and the repair runs only once.

**The fix.** None has been tried. The returning node could begin another repair, and take cursors back as far as the first one did.
It would have to remember that over restarts, and wait until every read finds what it brought. Until then the guide says to keep such
a disk away, and to repeat lost kills at once.

**Test.** `AfterRecoverTest.aKillThatComesBackWithAGivenUpDiskReachesCustomers` is expected to fail.
