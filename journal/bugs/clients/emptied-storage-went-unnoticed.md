# A tab did not notice that its storage was emptied

**How it showed.** An offline tab went on saying "19 edits on this laptop" after its IndexedDB was
cleared, and a reload lost them.

**Cause.** The tab only dropped its connection to the database. It put the story back at its next
write, which needed a key. A read that found no log did nothing.

**Fix.** When the browser takes the database away, each story in memory reads its log. One that
finds it gone writes it again.

In Chromium that read alone was not enough: it fails while the clearing goes on. So a failed read is
followed by a write, which is tried until it works.

**Test.** `storage.test.ts`: "a tab puts its story back into emptied storage without waiting for a
key".

**Cost.** None.
