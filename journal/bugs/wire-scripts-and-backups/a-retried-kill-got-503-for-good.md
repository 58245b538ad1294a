# After an outage, a kill that was sent again got 503 for good

**How it showed.** A tester of [the fix for refused retries](a-refused-retry-went-out.md) paused two of three nodes
while twelve editors sent kills. Their `signedAt` was over five minutes old when the nodes were back. Six of the twelve
then got 503 at every retry, which tells a client to send the same body again. Their items stayed live.

**Cause.** Each had written that it had passed its checks, and had failed before it published anything. Its retry was
too old, but a refusal is not told while an attempt that has passed may still publish.

**Fix.** Once an attempt has passed, retries are not checked for their age, and so finish its work. An attempt that cannot
confirm that it has passed also writes that it gives up, in case its first write is saved only after a refusal.

**Test.** `InterruptedSignOffTest`.

**Cost.** A sign-off that got no answer can go out with an old `signedAt`, whenever it is sent again. One that had been filed could
already go out that late by itself. The first form of this fix [let stale words out](an-overdue-retry-sent-stale-words.md). The age is now checked first, so a request with two faults may be told of another one.

## A retry that failed another check

**How it showed.** By reading, and then in a unit test. After such an attempt the story was archived, filled or corrected. The retry
could not publish, since the check may be what keeps wrong words off the wire. Nor could it refuse, since a dead node looks like a paused one.

**Fix.** It cancels the earlier attempt, which now writes down its sign-off's id and the feed's open volume when it passes. The retry
flags a ballot in the story and then searches the feed log. Whoever would enter the sign-off in its story first files it and then looks
for that flag. So at least one sees the other, and only then do they vote. If the sign-off was filed, it would have gone out at the next
poll, and the retry finishes it with 200. Otherwise the answer is the refusal, and an entry that is filed later is passed over.

**Not taken.** A vote on every attempt would cost each kill several more writes.

**Tests.** `InterruptedSignOffTest.aRetryThatFailsAnotherCheckGetsAFinalAnswer`, and `RacedAttemptsTest`, which interleaves attempts and deaths at random.

**Cost.** Every sign-off takes two more reads and no more writes. Not measured. A slow attempt that would have gone out can now lose to its
own retry.

**Limits.** An attempt of an earlier build cannot be cancelled, so its body still gets 503. An entry that a paused node files after it was
cancelled is kept back only by the votes. So it goes out if a node of an earlier build reads it, or if two lost disks take those votes
and leave the entry. A restore [cancels it again](a-restore-lost-the-votes.md).
