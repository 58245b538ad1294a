# An item that went out was called "withdrawn before it went out"

**How it showed.** An update was taken just before an embargo ended, and its node stalled. A
customer got the old version. Then the update was saved, the editor read "Withdrawn before it went
out", and the text got 410. A restored backup could also list an item whose kill was only in the
feed log.

**Cause.** The node judged by its clock when it took the request, and nothing recorded what
customers had been given.

**Fix.** Before a node first gives a customer a sign-off that had an embargo, it saves a mark "due",
reads again, and saves "out" only if nothing has stopped it (`Feed.letOut`). A sign-off is withdrawn
only if it has no mark, which needs no clock. Otherwise the Wire panel says "Not withdrawn in time".
A page of the feed finishes all of a story's entries before it decides on any.
[Votes](late-kill-reaches-only-some.md) have since replaced the marks.

**Test.** `FeedTest`: `whatWentOutWhileItsKillWasOnItsWayIsNotCalledWithdrawn` and the two after it.

**Cost.** The first listing of such a sign-off takes two more writes and two more reads, so it needs
two homes that can write. A story with a withdrawn sign-off is read twice for its list. Items have a
new field, `tooLate`. Not measured.
