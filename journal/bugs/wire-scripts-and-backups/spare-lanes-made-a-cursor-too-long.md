# Spare lanes made a cursor too long to send

**Found by** an audit.

**How it showed.** With forty lanes of twenty writers each, a cursor had 19,199 characters. A request's line has 8 KB.

**Cause.** Each lane added to it for ever.

**Fix.** [Lanes share a budget](../../decisions/short-cursors.md).

**Test.** `FeedLanesTest.aCursorFitsARequestsLine…`.
