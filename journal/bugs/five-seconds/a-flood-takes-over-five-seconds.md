# A flood of pastes takes over five seconds to save (open)

**How it shows.** The fault run's `flood` used to allow two minutes, and now allows five seconds. On ten
full cores its 86 MB were saved 7.8 to 8.0 s after the heal and the last key, in three runs. On a
machine with cores to spare, they were saved before the killed node was back.

**Causes.** We logged one run's offers, second by second.

- While the desk typed, the node that had the feeds took in 1.3 MB a second. It had a fifth of a core,
  and `FairQueue` gives each user one message in a turn of its loop.
- After the typing stopped it took 22 MB a second, with its core thread nearly full. That is 4 s.
- The last 2.5 s were refusals, since repeated offers used up the rate limit.

**Fix.** The last cause is [fixed](repeated-offers-used-up-the-rate.md). The others need less work
for each byte, which was not tried. On the same ten cores the flood then took 3.6 s as the only round,
and **12.5 s** after `none` and `attack`. Neither run drew a refusal for the rate. Other work filled the
rest of the machine, and we did not find out why the second was slower.

**Tests.** The round itself. `SlowProcessorsTest.aFloodIsSavedWithinFiveSecondsByANodeWithHalfAProcessor` is expected to fail. It simulates
the measured cost of each paste, so it would notice a fix that spreads the work, but not one that makes it cheaper.
