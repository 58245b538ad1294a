# Going back from a story lost the list's place

**Found by** nobody on record. It was a known issue of 0.2.0.

**How it showed.** The list was not where its user had left it.

**Cause.** The page noted and restored the window's position, but it is the list's parent that scrolls.

**Fix.** It uses that element's position.

**Test.** `desk.test.ts`, "going back from a story".
