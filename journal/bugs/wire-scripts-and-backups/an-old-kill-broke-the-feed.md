# A kill from an earlier build made the whole feed answer 500

**How it showed.** A tester killed an embargoed item on dde8ae29, and restored that backup with today's build. The feed
answered 500 from its start. So it did after an upgrade in place.

**Cause.** A fix had replaced the field `withdraws` with `takenAt`, and an unknown field fails a record.

**Fix.** `withdraws` is read as a `takenAt` under the embargo, so the killed words stay withdrawn.

**Test.** `FeedTest.aKillUnderEmbargoFromAnEarlierBuildStillWithdraws`.

**Cost.** The true time is unknown. At first such a record [withdrew too much](an-old-kill-withdrew-what-had-gone-out.md).
