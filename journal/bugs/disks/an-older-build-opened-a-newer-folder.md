# An older build opened a newer data folder, and left it looking damaged

**How it showed.** A tester upgraded one node from dde8ae29 and rolled it back. The old build crashed at every start. The new
one then found the store damaged, and set it aside. No saved text was lost.

**Cause.** The folder had gained facts under the same format number, as an unreleased format may.

**Fix.** The format is now 3, and 2 is still read. So the old build refuses the folder and changes nothing.

**Test.** `RocksDiskTest.aFolderInFormatTwoIsReadAndThenKeepsOlderBuildsOut`.

**Cost.** No rolling back to dde8ae29, which did not work before either.

**Not changed.** The tester also found that nodes and laptops of the two builds cannot talk, and that `status` does not say why.
Protocol 1 is in no release, so [it may change](../../../docs/maintain/formats.md#changing-a-format). The changelog now says to stop all nodes.
