# A backup counted its internal stories

**Found by** an independent tester.

**How it showed.** A backup of 28,459 stories reported 105,423, so its operator could not check it.

**Cause.** Ledgers, audits and the feed are stored as stories, and were counted with the rest.

**Fix.** `backup`, `restore` and their progress count only ids that a user can open.

**Test.** `StoryCountTest`.
