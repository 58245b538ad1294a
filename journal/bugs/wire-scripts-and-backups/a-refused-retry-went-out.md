# A retry was refused for lack of room, although its first attempt went out

**How it showed.** By reading, and then in a unit test. An editor's last embargo that fitted in
[its hour](an-hours-embargoes-had-no-bound.md) reached the feed, and its node died before it reached its
story. The retry got 422, and customers would have had the item.

**Cause.** The first attempt's own note in the schedule counted against the retry.

**Fix.** A sign-off that is in the schedule already is never refused for room in its hour.

**Test.** `FeedTest.aRetryOfAnEditorsLastEmbargoOfTheHourIsNotRefusedWhileItsFirstAttemptGoesOut`.

**Cost.** An editor at the limit has their notes of that hour decoded once more. Not measured.

## The rest of it

**How it showed.** A reviewer of that fix held a first attempt up between its checks and its first write, while other
sign-offs took the last room. The retry got 422, and the first attempt still went out. By reading, so it was with
every check that depends on the time or on other sign-offs: a story's room, `revision`, `signedAt` and archiving.

**Cause.** Each attempt decided alone, and a refusal left no trace.

**Fix.** One rule for all the checks, in `SignOffAttempts`. Each request has a small internal story. An attempt
writes there that it has passed, or that the request is refused, and then reads, so one of two that disagree sees the
other. One that sees a refusal gives up. A refusal is told only when all that passed have given up.

**Tests.** `OvertakenSignOffTest` holds the first attempt up at each of its four writes.
`SignOffTest.aRequestThatWasRefusedDoesNotGoOutThoughItHasBecomeValid` has real nodes.

**Cost.** Every sign-off, a kill too, takes one more write, two more reads and one more internal story. So does a
refusal, with a third read. Not measured. A body that was refused stays refused, so a new try needs a new `signedAt`,
as the page gives it. If a node dies just after an attempt has passed, and the retry then fails a check, that body got
[503 for good](a-retried-kill-got-503-for-good.md), until a retry could cancel such an attempt.

**Not chosen.** Checking again after a first write would spare refusals their write, but only holds for checks that
can never pass once they have failed. A `revision` that is too high, or a `signedAt` in the future, can.
