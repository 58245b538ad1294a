# A late copy of a PUT with no tag spoiled the next tag

**Found by** the author of [the fix for a first PUT's twin](a-first-puts-twin-spoiled-its-tag.md).

**How it showed.** The next PUT has the tag of the right text, and gets 412 once.

**Cause.** The copy has the same bytes as a new PUT of the same text, which must change the tag to shut out an abandoned one.

**Fix.** A PUT with no tag that finds its text there [stores nothing](../../decisions/every-write-counts.md#a-request-with-no-tag). To shut out an abandoned one, a script now sends the tag.

This broke promise 21 with no fault: two rival PUTs both got 412. On three real nodes that happened in 13 of 60 staged races, and in none after the fix.

**Test.** `ReplacementTest.aTagOutlastsALateCopy…`. It replaces an expected failure in `HeavyStoryPutTest`.
