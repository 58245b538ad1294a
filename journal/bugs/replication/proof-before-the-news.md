# A refilled home counted what a source said before it knew of the new disk

A home that is copying now treats a source as `PARTIAL` in whatever that source says before it has
recorded this start. That goes for summaries and for reports alike.

**How it showed.** A guest held C's pledge of X on a half-open connection, and B's pledge was in a
slow write. C was wiped, and heard B's report, which had no pledge yet. B's write ended, and the
guest acknowledged X. C was in sync without X, and with B down a read had nothing.

**The cause.** C asked whether B knew of its start *now*, and not whether B knew when it reported.

**The fix.** `Shard.believes`.

**The tests.** `CopyingHomeTest.whatASourcePledgesBeforeItKnowsOfTheNewDiskIsTakenOver`,
`ShardTest.anEmptyDiskWaitsUntilItsSourcesKnowOfThisIncarnation`, and
`model forger guest wipe early_proof`.

**The cost.** An empty or restored disk needs one more round, 100 ms later, and a story that is asked
for meanwhile waits up to 300 ms more. Not measured.
