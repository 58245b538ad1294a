# One hour's embargoes could grow until they stopped the feed

**How it showed.** By reading, and then in a unit test: one editor could sign off any number of stories whose
embargoes end in the same hour. Every cursor must read that hour's schedule. By arithmetic, a node with the
default heap cannot load it from about 250,000 notes with long names. We did not run that many on real nodes.

**Cause.** The [bound on sign-offs](many-sign-offs-stopped-the-feed.md) is for one story, and the schedule
is shared by all.

**Fix.** An hour holds 4 MB, and an editor may hold no more of it than is left for the others. The next
embargo of that editor in that hour gets 422. Holds and kills have no embargo, and a sign-off that is in the
feed already is always finished.

**Test.** `FeedTest.oneEditorCannotMakeAnHoursEmbargoesTooManyToLoadNorKeepColleaguesOut`.

**Cost.** An embargoed sign-off takes one more read, which was not measured. Each note names its editor.
