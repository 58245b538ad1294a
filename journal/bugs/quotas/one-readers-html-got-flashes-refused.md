# One reader's requests for HTML got editors' flashes refused

**Found by** an independent tester, on three real nodes.

**How it showed.** A story of 32,000 characters was one link with a long address, so its HTML had 32 million. While a reader asked for it 16 at a time, four of eight flashes got 503.

**Cause.** A read's thread was chosen by the story's stored size, and that thread served whoever came first. Sign-offs waited in the same queue.

**Fix.** Sign-offs have threads of their own. Users take turns on each, and a read that asks for over 8 MB begins again among the long ones.

**Test.** `CostlyRequestsTest.readsThatAreLargerThanTheirStories` and `FairThreadsTest`.

**Cost.** A node has up to nine such threads in place of four, and starts each when it is first needed.
