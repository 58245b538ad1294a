# One story that was too large to load failed every backup

**How it showed.** After the heap was lowered, `backup` failed without naming the story, even once
that was archived. With a smaller heap, `archive` ran the nodes out of memory.

**Cause.** Both ways of reading it for a backup loaded it. The raw read held four copies, and
borrowed nothing.

**Fix.** After three failures `backup` reads two homes' disks, as `archive` does, and names the
story if that fails too. They must agree on every edit that both have. That read now comes 4 MB at a
time. An ordinary answer is built once, in memory that is borrowed.

**Test.** `ArchiveTest.aStoryThatNoNodeCanLoadIsReadFromTheDisks`.

**Cost.** The command needs memory for the story. At first the backup could also have
[unsaved edits](backup-took-unsaved-edits.md).
