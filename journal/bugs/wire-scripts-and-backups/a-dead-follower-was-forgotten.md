# A dead follower was forgotten

**Found by** an independent tester and a reviewer.

**How it showed.** After a rolling restart every lag was 0, so the alert ended and `status` said nothing.

**Cause.** The lag was only in memory, and began only after the first copy.

**Fix.** A follower begins with an order, which nodes bring up to date once a minute. So after a restart the lag can be a minute too high. `backup --unfollow` ends it.
Our first try counted the lag from the follower's start, which claimed a copy that did not exist yet. `LostSiteTest` caught that.

**Tests.** `LostSiteTest.aDeadFollowerIsMissed…`.
