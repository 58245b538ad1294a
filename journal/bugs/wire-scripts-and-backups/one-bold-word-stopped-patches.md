# One bold word stopped the PATCHes of a long story

Styles are now worked out for only the touched lines and their neighbours.

**How it showed.** An independent tester found it before it was released. A PATCH of two characters got 413 in a story of 6 million.

**The cause.** The new rules for formatting borrowed 24 bytes for each character of the whole story.

**The test.** `ScriptStylesTest.aPatchOfALongStory…`.
