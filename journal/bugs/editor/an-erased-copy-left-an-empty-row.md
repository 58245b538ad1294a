# An erased copy left an empty row

**How it showed.** After a story was restricted, "On this laptop" kept a row with its id and no words.

**Cause.** An erased copy keeps its header, so that other tabs can tell that it was given up. The list showed every header.

**Fix.** Such a header is marked, and is not listed. One that an earlier release emptied stays listed until a sign-out.

**Test.** `restricted-story.test.ts`, "the desk erases a stored story". It had demanded the empty row, and now demands that it goes.
