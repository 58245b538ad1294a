# Property tests drew a new seed in every run

**Found by** an independent tester, by reading.

**How it showed.** No failure is on record. An old bug could have failed an unrelated change.

**Cause.** The seed was random by default.

**Fix.** It is 1, and `web/run search` draws new ones.

**Test.** The property tests in `web`.
