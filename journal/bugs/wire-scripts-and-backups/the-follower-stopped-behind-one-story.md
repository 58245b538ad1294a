# The follower stopped behind one large story

**Found by** an independent reviewer, on a line of 1.6 Mbit/s.

**How it showed.** For 240 s the folder did not grow, and lacked another story's sign-off. The log said "has caught up".

**Cause.** A round waited for every story, and [a long answer was given up](commands-gave-up-on-long-answers.md).

**Fix.** [Large stories are fetched beside the rounds](../../decisions/late-stories.md). The log names them, and any round of over 5 s.

**Tests.** `FollowerRoundsTest.aLargeStoryHoldsUpNoOther…`.
