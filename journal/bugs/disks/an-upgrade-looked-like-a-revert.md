# An upgrade without a reboot could look like a revert

**How it showed.** By reading, and then in a unit test. It was not staged with two real builds. A folder of format 2 dates its
readings of peers' clocks by `System.nanoTime`. Later builds compared those dates with
[a clock that is not slewed](machines-took-themselves-for-reverted.md), and the two drift apart from the boot on. If the old clock
was over a second ahead, the node doubted itself once, and waited for both other homes. If it was behind, a revert that short was hidden.

**Fix.** The start that raises the folder's format moves those dates by the difference between the two clocks.

**Not taken.** Deleting the readings is simpler, but would hide a revert to a snapshot from before the upgrade.

**Test.** `DataFolderTest.anUpgradeWithoutAReboot…`. No test shows that `Server` makes the call.

**Cost.** That one start opens the store twice. If it dies between the stamp and the change, the old false alarm can come.

**With two real builds.** A tester upgraded three folders of dde8ae29, and every story was right. They have no count of writes, so
each node doubts its disk at that start anyway, and nothing is served until all three homes run. So it was before this fix.
