# A flood of reads kept editors from saving in big stories

**How it showed.** On the simulator's clock, 60 reads a second went round more big stories than fit in
memory. Five of ten keys in other big stories took 29 to 120 s.

**Cause.** [One user's subscriptions](a-reader-kept-editors-out-of-big-stories.md) count as needed
four at a time, but every HTTP read counted, and drew lots with the keys.

**Fix.** `Need` has levels. A waiting laptop goes ahead of reads, sign-offs and repairs, and evicts
their stories once those have been quiet for a second.

**Test.** `BigStoriesTest.aFloodOfReadsKeepsNobodyFromSaving`.

**Cost.** The message `Need` has a new flag. When memory is full, a read or a repair waits for laptops.

**Later.** Such a flood also [kept colleagues from reading](a-flood-of-reads-kept-others-from-reading.md).
