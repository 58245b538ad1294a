# Half a comment kept a story on the screen

**How it showed.** After a sign-out in another tab, or a removal from the story's list, the browser asked whether to reload. Whoever cancelled could read the story.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** Only the reload took the story away, and an unposted comment asks for that prompt.

**Fix.** In both cases the page is hidden at once, and nothing asks for the prompt. The unposted comment is lost; it could no longer have been posted.

**Test.** "half a comment" in `sign-out.test.ts` and `restricted-story.test.ts`.
