# Saving resumes late after a power cut (partly open)

**Found by** the [independent check](../../runs/promise-checks.md#seed-4101-at-fbd07aaa).

**How it showed.** With a dead machine or an empty disk, six nodes took 6.8 and 14.1 s, where five are promised.

**Cause.** A start takes 15 to 25 steps in a row, and on full processors each is slow. Two queues also admitted too little in each turn.

**Fix.** Those two are mended: [small shards](small-shards-were-refilled-a-few-at-a-time.md) and [laptops' messages](a-returning-laptop-got-one-message-a-turn.md).
[Later runs](../../runs/restarts-in-0.3.0.md) still took up to 5.4 s on eight cores, and 10.8 s on four.

**Test.** None is expected to fail. `BlackoutCostTest.timersLeaveThreeOfTheFiveSeconds…` bounds the timers.
