# Sign-offs, even refused ones, could fill the disks past every quota

**How it showed.** A tester of [the fix for refused retries](a-refused-retry-went-out.md) set the daily limit to 100 KB,
and had one editor send kills for a story that does not exist. In 40 s that left 27,067 internal stories on three nodes,
and in every backup. Signed words had never been counted either, and each different range of a long story is stored in full.

**Cause.** A node makes those writes in its own name, and only a laptop's edits were counted.

**Fix.** A refusal and signed words each count among their user's daily writes, with 4 KB more for the story that they make.
Past the limit nothing is written, and the answer is 503, since a refusal that is not saved is not final.

**Tests.** `UserLimitsTest.refusedSignOffsCountAsWritingAndAKillStillGoesOut` and `signedWordsCountAsWriting`.

**Cost.** One more question to the core thread for each. An editor past 1 GB in a day is slowed to 12 KB a second in
signing words off too.

**Limits.** A refusal still leaves its small story for good, up to about 250,000 a day for a user at one node. Valid holds
and kills are not counted, so that none ever waits. Only each story's room bounds them.

## The fields and the reason were not counted

A reviewer found by reading that a sign-off of one letter counted for 4 KB, and could write 64 KB of fields and reason twice: in its story and in
the feed log. Both copies now count (`UserLimitsTest.soDoTheFieldsAndTheReasonOfASignOff`). An ordinary sign-off counts for about 1 KB more.
