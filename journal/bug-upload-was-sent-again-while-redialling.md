# A tab sent most of an upload again while it dialled the node that had it

**How it showed.** On a busy machine, "an upload that breaks off" in `cluster.test.ts` failed in
about half of its runs.

**Cause.** After a break the tab may reach another node first, and then dials the one that has its
parts. Meanwhile it uploaded to the first at full speed, which also kept that dial waiting.

**Fix.** Only the first part goes until that dial has ended, or for 2 s.

**Test.** `large-edit.test.ts`: "after a break, an upload waits a moment for the node that has its
parts".

**Cost.** An upload can start 2 s later if that node is silent.
