# `archive` saved one mark at a time

**Found by** an independent tester.

**How it showed.** A table of 3,000 rows took 41 s, so about 22,000 would have passed its five minutes.

**Cause.** The command waited for each edit to be saved before it made the next.

**Fix.** It waits only after a weight of 16,384, or an access record.

**Test.** None was added, and no later time is on record.
