# The ninjs of millions of control characters ended a node

**Found by** a tester of [the fix for full stories](a-full-story-could-not-be-read.md), who signed off 32 million of U+0001.

**How it showed.** The sign-off was taken. Its ninjs was 201 MB, and one of the three nodes that were asked for it ran out of
the default heap. As many quotation marks, whose ninjs is 67 MB, were served by all three.

**Cause.** JSON spells such a character in six bytes, and builds its answer twice over. A fetch borrows eight bytes a character,
and the limit on a sign-off counted one.

**Fix.** That limit counts them as six.

**Test.** `VersionedTextTest.aControlCharacterCountsAsTheSixBytes…`.

**Cost.** One more pass over the words of a sign-off. With the default heap, one with over 5.6 million such characters gets 422.
One that was saved before this is as dangerous to fetch as it was.
