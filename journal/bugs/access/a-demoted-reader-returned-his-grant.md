# A demoted reader returned his grant

**Found by** an independent tester of our fixes.

**How it showed.** After a restore he was the manager again, and somebody whom he had added read new words.

**Cause.** Only an outsider's records were kept from giving access.

**Fix.** So are any that would raise their own returner, once the story has changed. A member who gains nothing can still return a grant whose removal is lost.

**Tests.** `RemovedUserTest.aReaderDoesNotReturn…`.
