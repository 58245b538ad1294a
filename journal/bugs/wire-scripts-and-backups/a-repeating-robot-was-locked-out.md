# A robot that repeated its file was locked out

Such PUTs now [soon store nothing](../../decisions/repeated-puts.md).

**How it showed.** A reviewer worked it out from [the fix before](an-abandoned-put-overtook-a-later-one.md). At one PUT every 2 s, a user's 25,000 writes to a story last 14 hours.

**The cause.** Each PUT that changed nothing wrote a record, to void the tag.

**The test.** `ReplacementTest.aRobotThatRepeatsItsFile…` and the two after it.
