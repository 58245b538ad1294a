# Sending a sign-off again broke a new embargo

**How it showed.** A sign-off got no answer. A colleague set an embargo, which the page received.
The editor sent again, as the dialog advised, and the story went out at once.

**Cause.** The checks for the embargo, a spike and a colleague's release ran only when the request
was first made.

**Fix.** Each retry fetches the list. If the sign-off is there, it is done. Otherwise all the checks
run again, and a refusal says that the earlier try may still go out.

**Test.** `sign-off.test.ts`: the three tests that begin "sending again".

**Cost.** One more request for each retry of words.
