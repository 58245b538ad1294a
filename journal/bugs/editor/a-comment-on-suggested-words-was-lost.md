# A comment on one's own suggested words was lost

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** Ctrl+Alt+M on them started no comment, and what was typed next went nowhere.

**Cause.** The shortcut put the focus on the thread's card, which takes no keys. It did so for a comment at the caret too.

**Fix.** It goes to that thread's reply box.

**Test.** `suggestion-rules.test.ts`, "Ctrl+Alt+M on his own words".
