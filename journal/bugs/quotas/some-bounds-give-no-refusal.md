# Some bounds give their user no refusal (open)

**Found by** an audit, which compared the pages.

**How it showed.** Promise 17 says that a user who passes a bound gets a retryable refusal that names it. [Past some bounds](../../../docs/operate/node.md#for-each-user) the node hangs up instead.
Past `windows_per_story` others do not see the window, and only the log and a metric say so.

**Cause.** Those bounds were built so. No reason is on record.

**Fix.** None was tried.

**Test.** None.
