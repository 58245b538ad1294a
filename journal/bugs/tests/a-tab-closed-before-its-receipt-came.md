# A test closed its tab before the receipt had come

**Found by** the whole suite, once, at a load average of over 100.

**How it showed.** In `restore.test.ts`, the words of somebody who was not yet let in again did not come back before `confirm`.

**Cause.** This is from reading, and was not staged. Such words come back only by their receipt. That arrives with the edit's echo, a moment after "Saved", and the test closed the tab at once. Without a receipt the words wait on the laptop until their writer is let in, so nothing is lost.

**Fix.** The test waits until a later edit has been stored, which a second tab shows offline. Its demands are the same. Nobody else has read that change.
