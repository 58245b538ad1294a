# A kill from an earlier build withdrew a release that customers had

**How it showed.** A tester of [the fix for old kills](bug-an-old-kill-broke-the-feed.md) let a release come out of its embargo on
dde8ae29, and then killed an update that had a new embargo. After a restore with today's build, the release was
missing from the feed, and marked as one that no customer has had.

**Cause.** That fix dated such a kill to 1970, and so under every embargo that the item ever had.

**Fix.** It is dated five minutes before its `signedAt`. Those builds took no sign-off earlier than that.

**Test.** `FeedTest.aKillFromAnEarlierBuildLeavesOutWhatCameOutOfAnEarlierEmbargo`.

**Cost.** The true time is still unknown. So the same can happen if the first embargo ended in those five minutes. A later
guess could let killed words out.
