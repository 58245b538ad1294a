# The repair after `cluster recover` kept the wire closed for eight minutes

The repair now has up to 32 reads under way, and its listing of stories goes on where it failed.

**How it showed.** In the full-size fault run, on a machine so full that one read could take a second, `cluster recover` took 485 s.
For nearly all of that every sign-off and poll got 503, kills too.

**Cause.** By reading, since the repair logged nothing until it ended. It read one story or volume at a time, so it took the sum of
their round trips. And one slow answer made it list every shard again.

**Fix.** `ReadAhead`. A story of over 300 KB is read again in its turn, so that the others' reads hold little memory. The repair logs its stages.
A home also lists the 16 shards of one request together. One by one, that was 1,024 round trips for each listing, and
`AfterRecoverTest.aKillThatComesBackWithAGivenUpDisk…` once found the wire closed for over 90 s at a load of 200 to 300. That
this was the cause is by arithmetic.

**Test.** `FeedTest.aRepairReadsManyStoriesAtOnce`. The full-size run has not been repeated.

**Cost.** Heavy stories are read twice. The wire is still closed for a time that grows with the number of sign-offs. Shards are still
listed 16 at a time, and lost sign-offs are published one at a time.
