# The copy from before a rebuild was not durable

**Found by** an independent reviewer, by reading. A tester noted its missing keys.

**How it showed.** It was not staged. A power cut could lose the only copy of what a rebuild gave up. A restore of it also found no receipt keys.

**Cause.** The folder `until-TIME` was not synced after the link was made in it.

**Fix.** It is synced before the other name is replaced. `restore` uses the keys of the folder that it is in.

**Tests.** `FollowedFolderTest.aNewWholeCopyKeepsTheOneBefore` checks the keys. No test cuts the power.
