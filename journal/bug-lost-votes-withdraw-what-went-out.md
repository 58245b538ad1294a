# Open: after `cluster recover`, an item that went out can be called withdrawn

This is open. It needs two lost disks. Customers still get the kill, but the editor is not told that it came too late.

**How it shows.** A tester of [the repair](bug-a-recovery-undid-a-kill.md) sent an update that ended an embargo early. A customer got it
while one home was down, and the other two then lost their disks. After the command, and before the next poll, an editor killed the
release that it followed. The story listed the update as `withdrawn`, which says that no customer has had it.

**Cause.** Only the votes say that it went out, and they were on those two disks alone.

**The fix.** None is possible from what survives: the disks are the same as if no customer had asked. Calling it out would send killed
words in that case. Votes could be copied to a second shard, which would not help a cluster of three nodes.

**Test.** `AfterRecoverTest.anItemThatWentOutIsNotWithdrawnOnceItsVotesAreLost` is expected to fail.
