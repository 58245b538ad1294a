# Spare writes miss two cases

**How it showed.** A tab typed offline under [a lock on storage](a-held-lock-kept-keys-off-the-disk.md), and died. Another tab later said "Saved", though the desk lacked those words until a page was loaded. And a crash lost the keys of a story that was opened under the lock.

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** A tab looks for spare writes only once. It makes none until it has read which copy of the story is its own.

**Fix.** A connected tab looks for other tabs' spare writes whenever it looks for unsent edits, which is every 2 s. It takes those whose tab has kept none for 2 s.
That wait only saves work: a living tab's are removed only once the log has their keys, so its later ones build on the log.

A tab that could not read storage makes spare writes all the same, and marks them so. Whoever appends them first chooses the copy, by the same code as a first read.

**Test.** `offline.test.ts`, "a story that was opened meanwhile" and "a tab that stays open", and their twins in `spare-writes.test.ts`.
