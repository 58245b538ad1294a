# After an outage, a kill that was sent again got 503 for good (partly fixed)

**How it showed.** A tester of [the fix for refused retries](bug-a-refused-retry-went-out.md) paused two of three nodes
while twelve editors sent kills. Their `signedAt` was over five minutes old when the nodes were back. Six of the twelve
then got 503 at every retry, which tells a client to send the same body again. Their items stayed live.

**Cause.** Each had written that it had passed its checks, and had failed before it published anything. Its retry was
too old, but a refusal is not told while an attempt that has passed may still publish.

**Fix.** Once an attempt has passed, retries are not checked for their age, and so finish its work. An attempt that cannot
confirm that it has passed also writes that it gives up, in case its first write is saved only after a refusal.

**Test.** `InterruptedSignOffTest`.

**Cost.** A sign-off that got no answer can go out with an old `signedAt`, whenever it is sent again. One that had been filed could
already go out that late by itself. The first form of this fix [let stale words out](bug-an-overdue-retry-sent-stale-words.md). The age is now checked first, so a request with two faults may be told of another one.

**Still open.** A retry may fail another check after such an attempt, because the story has been archived, is full, or has
newer words. Or the first node may die between writing that it has passed and that it gives up, and the former be saved
only after a refusal. That body then gets 503 for good, and nothing goes out. The retry cannot publish, since the check may
be what keeps wrong words off the wire. A final refusal would need every attempt to vote, at several more writes for each
kill. We did not try that.
