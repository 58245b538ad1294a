# A sign-out drops an unposted comment

**How it showed.** Half a comment in one tab was gone after a sign-out in another, with no question.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** [The browser's prompt was removed](half-a-comment-kept-a-story-on-screen.md), since it kept the story on the screen. The sign-out's own question knows only of stored edits.

**Fix.** A tab with an unposted comment or reply leaves a mark, with no words, in local storage. The sign-out and a switch of user ask first if they find one.
A Web Lock was weighed, but plain HTTP has none. A question to the other tabs would miss a frozen one. The mark's cost is one needless question after such a tab has crashed.

**Test.** `sign-out.test.ts`, "a sign-out asks".

**Since then** the mark is gone. [The comment itself is stored](../../decisions/typed-keys-are-kept.md), and outlives a sign-out and a crash (`offline.test.ts`, "an unposted comment").
