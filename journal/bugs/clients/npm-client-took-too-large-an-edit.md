# The npm client took an edit that no node would

**How it showed.** A script deleted 580,000 separately typed pieces at once. The node refused that
for good, and no later edit could be saved.

**Cause.** Only the editor checked the limits on one edit.

**Fix.** `insert` and `delete` check them, and count together inside `transact`. The call that would
go too far throws and changes nothing.

**Test.** `large-edit.test.ts`: "a script's edit that no node would take is refused before anything
changes".

**Cost.** A delete of over 300,000 characters lists its pieces twice. Not measured.
