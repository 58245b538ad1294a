# The test of twenty backlogs timed a guest that had no readers

**Found by** a change to the order of messages, after which one of the test's nine seeds took 4,820 ms where 4,500 are allowed.

**Cause.** The test waits until every node has done its work for the backlogs. In that seed all laptops had left one guest, so the homes put off their stream to it, as they should.
They then stood still for 800 ms with work of their own, and the guest began only afterwards. Of 24 seeds one took that long, and two took 4,220 ms. Before the change, two took 4,220 ms.

**Fix.** Each node keeps a reader, so somebody waits on all of them. The limits and the seeds are the same, and 30 seeds of 30 take 4,020 ms.

**Test.** `SlowProcessorsTest`.
