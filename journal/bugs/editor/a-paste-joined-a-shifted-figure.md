# A paste joined a shifted figure, or an icon's name

**How it showed.** A 2 that was raised by `position: relative` gave 52, and an icon before 7 gave "up7".

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Only `sup` and `vertical-align` counted as raised, and a browser copies a picture as its description with no space.

**Fix.** A shifted figure is spelled as raised or lowered, and a description gets a space.

**Test.** `chosen-places.test.ts`, "keeps its figure apart".
