# A late copy of a PUT with no tag spoils the next tag (open)

**Found by** the author of [the fix for a first PUT's twin](a-first-puts-twin-spoiled-its-tag.md).

**How it showed.** The next PUT has the tag of the right text, and gets 412 once.

**Cause.** The copy has the same bytes as a new PUT of the same text, which must change the tag to shut out an abandoned one.

**Fix.** None.

**Test.** `HeavyStoryPutTest.soDoesOneWhoseFirstPutCameTwice` is expected to fail.
