# After `cluster recover`, new sign-offs never reached customers

A node now forgets at each rebuild which volumes of the feed are full. The repair fills any gap among them, and a
cursor from before the rebuild goes back to where the feed may have changed.

**How it showed.** A tester of the operator's tools filled a volume while one of its homes was down, and wiped the
other two. After the command, restarted nodes filed new sign-offs in that volume and the others in the next. Each
customer missed one half, with no error.

**Cause.** Three things assumed that a full volume stays full: `FeedLog.fullBefore`, the binary search for the open
volume, and every cursor.

**Fix.** The [repair](a-recovery-undid-a-kill.md) lists the volumes, and fills each that has a later one with
copies of one entry. It files again whatever a story has and the feed lacks. Before it writes, it records the
volume before the first that is not full. A cursor names the last rebuild before it was made, and an older one goes
back to that volume.

**Not taken.** A mark that closes a volume would be a new kind of entry, while readers already expect repeats. A 409
for every older cursor would make customers read the whole feed before they got the next kill.

**Test.** `AfterRecoverTest.aFeedThatLostAVolumeGivesEverySignOffOnEveryNode`, and
`FeedTest.whateverPartOfTheWireIsLostARepairBringsBackFromTheRest`.

**Cost.** Customers get items again, from the volume before the first damaged one. A cursor has one more part.
