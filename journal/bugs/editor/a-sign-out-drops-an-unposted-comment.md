# A sign-out drops an unposted comment

**How it showed.** Half a comment in one tab was gone after a sign-out in another, with no question.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** [The browser's prompt was removed](half-a-comment-kept-a-story-on-screen.md), since it kept the story on the screen. The sign-out's own question knows only of stored edits.

**Fix.** None yet, and none was tried. A tab with an unposted comment could hold a Web Lock, for which the sign-out looks. The earlier fix stays, since its leak was worse.

**Test.** `sign-out.test.ts`, "a sign-out asks", which is expected to fail.
