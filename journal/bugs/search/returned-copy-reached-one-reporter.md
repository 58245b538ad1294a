# A story that was sent back reached only one of its reporters

**Found by** an independent tester, by reading.

**How it showed.** Two reporters had handed it in, and only one had it under "For me".

**Cause.** The index looked only at the last take-back.

**Fix.** It counts every take-back that nothing follows.

**Test.** `AddresseesTest.copyGoesBackToAll…`.
