# A rack that loses packets sometimes delays a key (open)

**Found by** an audit, which suspected that a test passed by the luck of its seed.

**How it showed.** Of 30 seeds, 27 took 45 to 85 ms, and the others 197, 243 and 254, against 200.

**Cause.** None is on record for those seeds.

**Fix.** None.

**Test.** `StandInTest.soItIsWhicheverPacketsItLoses` is expected to fail.
