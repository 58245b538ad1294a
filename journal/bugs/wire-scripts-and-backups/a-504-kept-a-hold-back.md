# Words that always got 504 kept their hold back

**Found by** an independent tester, by reading.

**How it showed.** On a quiet wire, a customer whose gateway timed out on one long update never got its hold.

**Cause.** A 504 counted as a refusal only while the customer took other items.

**Fix.** Words give way to their hold after three 504s. They do not to other words, nor after silence, 429, 502 or 503, so a customer that is down misses nothing.
One that is down behind a gateway which says 504 can miss words that have been held since.

**Tests.** `OutboxTest.wordsThatAlwaysGet504…`.
