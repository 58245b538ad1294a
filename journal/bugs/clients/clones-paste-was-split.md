# A browser clone's large paste was made again as two transactions

**How it showed.** Found by reading. A paste of over 300,000 characters on a selection became a
delete and an insert that readers could see apart.

**Cause.** The rebase counted characters against the limit on pieces.

**Fix.** `makeSplices` counts each against its own limit. What is too much for one edit is cut into
edits that a node will take.

**Test.** `large-edit.test.ts`: "a clone's large paste over a selection is made again as one
transaction".

**Cost.** None.
