# A successor of a story with a lost list admitted nobody

**Found by** an independent tester, by reading.

**How it showed.** Two people had brought a story back after a restore without its list. After `archive`, neither could open the successor.

**Cause.** Each had a stand-in with only their own name. The successor took those for separate lists, all of which apply.

**Fix.** The stand-ins for one lost record become one list.

**Tests.** `ArchivingOracleTest.allWhoStandIn…`.
