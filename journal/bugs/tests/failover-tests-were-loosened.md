# The tests of a failover were loosened

**Found by** an audit of [the changed tests](../../runs/changed-tests.md).

**How it showed.** Four times were longer, and nothing checked that an acknowledgement on a closed subscription is not believed.

**Cause.** They followed [a new design](../../decisions/standing-in.md).

**Fix.** That check is back. [The times stay](../../runs/changed-tests.md#the-times-of-a-failover).

**Test.** `LaptopFailsOverTest.anAcknowledgementOnAClosedSubscription…` and `standby.test.ts`.
