# A damaged snapshot of ZooKeeper went unnoticed

A member is now emptied unless its log leads on from the snapshot that it loaded, without a gap.
A compare-and-set in ZooKeeper gives up after 100 tries.

**How it showed.** After one flipped bit, a member served with most entries missing. A node that used
it never joined Helix, and made 354 transactions a second.

**The cause.** ZooKeeper falls back to an older snapshot and replays the later log over the gap, so it
reports the newest zxid. A member that was refilled has no log for what its snapshot holds. The node's
read then found nothing, its create found the entry on the leader, and it tried again for ever.

**The fix.** `ZooKeeperFolder` checks that the log's numbers follow each other, which also finds a
missing snapshot or log, and that the log holds the last entry of each snapshot that cannot be read.
We did not empty the member for every unreadable snapshot: ZooKeeper does not fsync most of them, so a
power cut could then empty two members. A missing file whose gap ends just where a new leader's entries
begin is not found. A node that meets such a member gives up on it, and joins through another.

**The tests.** `ZooKeeperFolderTest`, and `aCompareAndSetThatAlwaysLosesGivesUp` in `BadDisksTest`.

**The cost.** A member reads its log once more at each start. Not measured.
