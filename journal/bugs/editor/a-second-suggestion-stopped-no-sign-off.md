# A second suggestion stopped no sign-off

**How it showed.** A reporter with one open suggestion made another while the sign-off was open. The first click sent the story.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** A suggestion gets a new id at each key, so the dialog took all of one user's for one.

**Fix.** It tells them apart by their bases, which each keeps from its first key.

**Test.** `sent-fields.test.ts`, "a user's second suggestion".
