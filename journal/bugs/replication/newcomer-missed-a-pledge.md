# A newcomer that restarted was complete without its sources' pledges

A home that is copying now ends each round of anti-entropy by comparing every story that has a log
or a quarantine on its own disk. The disk says which those are, so a restart cannot skip the check.

**How it showed.** A and C pledged X while B had Y. D copied X, and was killed before it had the
pledge. After its restart it was complete at once. B objected to its X, and a read had nothing.

**The cause.** Digests leave out pledges, and the separate check saw only stories that were in memory.
D's digest equalled its sources', so it never loaded the story.

**The fix.** One more byte beside the story's digest, and `AntiEntropy.copyUnsettled`. It replaces
the check in memory.

**A fault in this fix.** The story joined that list only when its write was confirmed, but a round
reads digests from the disk, and can see the write sooner. It then found the story equal and not
listed, and counted the source without its pledge. The story is now listed as the write begins.
`AntiEntropyTest.anEmptyDiskComparesAStoryWhoseWriteHasLandedButIsNotYetConfirmed` shows the skipped
comparison. No wrong read was staged from it.

**The tests.** `CopyingHomeTest.aNewcomerThatRestartsWhileItCopiesStillTakesOverThePledges`, and
`model read forger move trust_digests`.

**The cost.** The data folder's format changed. A node that starts in a folder that may be old loads
every story that was in use when it stopped, before the shard is in sync. Not measured.

**Not taken.** Comparing every story works too, but loads the whole disk at each such start.
