# A successor forgot that its story had ever had a list

**Found by** an independent tester, from another tester's lead, on three unchanged nodes of 0.4.0.

**How it showed.** A story was restricted, opened again and archived. Its successor was restricted after the last backup. In the restored cluster an outsider read it at once, and `confirm` never named it.

**Cause.** A story counted as once restricted if a record replaced another. A successor's first record replaces none.

**Fix.** A record that `archive` wrote counts too, since it writes one only for a story that had one. Writing other records would have changed successors' ids, which must be the same when `archive` is repeated after a restore, and would have left stored successors as they were.

**Test.** `ArchivingOracleTest.theSuccessorOfAStoryThatWasOpenedAgainIsClosedByTheNextLoss`.
