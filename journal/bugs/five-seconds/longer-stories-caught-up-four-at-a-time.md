# Longer stories caught up four at a time

**Found by** an independent tester, on three real nodes with fsyncs of 20 ms. It was new since 0.4.0.

**How it showed.** A home had missed one word in each of 800 closed stories of 20,000 characters. It had them all 13 s after the heal, where 0.4.0 took under 5 s. Nothing was lost.

**Cause.** Since a home fetches only what it lacks, each story of over 8 KiB has a request of its own. Four were under way at once, and each kept its place until its write was durable. So the catch-up took a round trip and an fsync for every four stories.

**Fix.** Each story that ends lets one more start, up to 128. One that lacks over 8 KiB, or has to be put off, brings that back to four, so stories that lack much still cannot fill the memory or a thin link.
A fixed higher number would have been simpler, but each story under way may hold a long version and a page.

**Test.** `LackingOnlyTest.hundredsOfStoriesThatEachLackAKeyShareTheirRoundTripsAndFsyncs` took 23.0 simulated seconds without the fix, and takes 2.7.
