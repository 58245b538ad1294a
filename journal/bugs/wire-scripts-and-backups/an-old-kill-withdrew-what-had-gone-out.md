# A kill from an earlier build withdrew a release that customers had

**How it showed.** A tester of [the fix for old kills](an-old-kill-broke-the-feed.md) let a release come out of its embargo on
dde8ae29, and then killed an update that had a new embargo. After a restore with today's build, the release was
missing from the feed, and marked as one that no customer has had.

**Cause.** That fix dated such a kill to 1970, and so under every embargo that the item ever had.

**Fix.** It is dated as late as it can have come: five minutes after its `signedAt`, or just before the end of the embargo
that it followed. So it withdraws what it withdrew then. A first fix took the earliest time, five minutes before
`signedAt`. That still withdrew a release whose embargo had just ended.

**Test.** `FeedTest.aKillFromAnEarlierBuildLeavesOutWhatCameOutOfAnEarlierEmbargo`.

**Cost.** A sign-off that crossed such a kill, and whose embargo ended within minutes of it, stands, as it did in that build.
