# Spare writes miss two cases

**How it showed.** A tab typed offline under [a lock on storage](a-held-lock-kept-keys-off-the-disk.md), and died. Another tab later said "Saved", though the desk lacked those words until a page was loaded. And a crash lost the keys of a story that was opened under the lock.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** A tab looks for spare writes only once. It makes none until it has read which copy of the story is its own.

**Fix.** None yet, and none was tried. For the first, a tab could look again whenever it looks for unsent edits. But that removes a living tab's spare writes, on which its later ones may build. For the second, the copy must be chosen when the spare write is appended.

**Test.** `spare-writes.test.ts`, "already open" and "opened under the lock", which are expected to fail.
