# Spare lanes made a cursor too long to send

**Found by** an audit.

**How it showed.** With forty lanes of twenty writers each, a cursor passed the 8 KB of a request's line.

**Cause.** Each lane added to it for ever.

**Fix.** [Lanes share a budget](../../decisions/short-cursors.md).

**Test.** `FeedLanesTest.aCursorFitsARequestsLine…`.
