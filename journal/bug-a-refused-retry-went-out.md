# A retry was refused for lack of room, although its first attempt went out (partly fixed)

**How it showed.** By reading, and then in a unit test. An editor's last embargo that fitted in
[its hour](bug-an-hours-embargoes-had-no-bound.md) reached the feed, and its node died before it reached its
story. The retry got 422, and customers would have had the item.

**Cause.** The first attempt's own note in the schedule counted against the retry.

**Fix.** A sign-off that is in the schedule already is never refused for room in its hour.

**Test.** `FeedTest.aRetryOfAnEditorsLastEmbargoOfTheHourIsNotRefusedWhileItsFirstAttemptGoesOut`.

**Cost.** An editor at the limit has their notes of that hour decoded once more. Not measured.

**Still open.** A first attempt may pass the check and be held up before it has written anything, while other
sign-offs take the last room. The retry then gets 422, and the first attempt still goes out
(`OvertakenSignOffTest`). By reading, the same holds for a story's limit until the first attempt is in the story.
A final refusal would have to be saved, and voted on like a withdrawal. We did not try that.
