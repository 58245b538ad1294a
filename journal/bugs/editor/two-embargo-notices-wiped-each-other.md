# Two notices about embargoes wiped each other

A reporter's refused change now has a topic of its own among the page's notices.

**How it showed.** A developer ran the browser's tests on a build that reopened its story every tenth of a second, to look for more like [the refused sign-off](sign-off-refused-during-a-move.md). "Only an editor can shorten or clear an embargo" vanished before it could be read.

**The cause.** It shared its topic with "The item that was signed off keeps its old embargo". That one is drawn or removed after each fetch of the sign-offs. The other direction was worse: a change to any field removed that alarm, and it did not come back.

**The same mistake elsewhere.** Only the topic `edit` is also set from two files, and both mean the latest refused edit. The other tests that failed on that build had lost a colleague's caret, since so many reopenings pass the limit on a user's windows.

**The tests.** `sign-off.test.ts`, "that warning stays…" and "a reporter's refused change…".
