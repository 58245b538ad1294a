# The names in refused JSON bodies ended a node

A name may now have 1,000 bytes, so the table of them stays at about 12 MB.

**How it showed.** An independent tester found it. Nine PATCHes with 320 names of 49,000 characters each got 400, and the node ran out of memory.

**The cause.** Jackson keeps up to 6,000 names in a table that all parsers share. We left that on, since without it Jackson reads bytes through another decoder.

**The test.** `JsonTest`.
