# Two reads of sign-offs were missing from the audit

An outsider's list of the items that they may stop is now audited. Signed words that are read under an archived id are audited under its successor too.

**How it showed.** One independent tester found the first, and another saw the second by reading.

**The cause.** The outsider's answer left the guard early. The audit went by the id in the path.

**The test.** `RestrictedStoryTest.anOutsiderStopsWhatIsOut…` and `aSuccessorsListGoverns…`.
