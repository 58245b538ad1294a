# A restarted deliverer pushed old revisions after newer ones

**How it showed.** An audit suspected it, and an independent tester showed it: after `kill -9` and a restart, a customer got versions 1, 2, 1, 2.

**Cause.** What had been posted was only in the deliverer's memory, and its place was saved every 5 s.

**Fix.** Each post is claimed beside its story first, and a node leaves out a revision whose successor somebody else has claimed: see [permits](../../decisions/push-permits.md).

**Test.** `DeliverySimulationTest`.
