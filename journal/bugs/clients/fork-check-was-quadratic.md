# The TypeScript check for forks was quadratic

**How it showed.** After a cut during an upload, 40,000 offline edits took 91 s of processor time.

**Cause.** To compare one incoming edit, `firstDifference` built all of that author's later edits.

**Fix.** The history has `editsOf`, as Java's does, which builds only the steps that are asked for.

**Test.** `large-edit.test.ts`: "comparing one edit with a long backlog looks at that edit alone".

**Cost.** None.
