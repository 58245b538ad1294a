# A rebuild dropped an archived story's last keys

**Found by** the author of R23, who attacked it in the simulator within the hour. No release had it.

**How it showed.** Three votes had saved a key, which the one surviving disk had only in its log. The story was archived. After `cluster recover` the key was gone from the old story.

**Cause.** A home that is copying refuses a late edit if a source lacks it. In a rebuild every node counts as a source, so one empty disk was the other's proof.

**Fix.** Only a present home is such a proof. It must be complete, or both must merely have rebooted, and nothing is proof in a rebuild. By reading, a former home or a snapshot could have misled a newcomer in the same way.

**Tests.** `LateWriteTest.aRebuildKeepsTheLastKeysOfAnArchivedStory`. The seeds of `simulate --writes` also have moves and snapshots.
