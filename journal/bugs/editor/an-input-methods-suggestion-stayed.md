# An input method's suggestion left the old text on screen

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** After it was accepted, the old text stayed for 15 s.

**Cause.** The editor waited for the end of a composition that had moved to another box.

**Fix.** The editor is not told of that composition.

**Test.** `exact-suggestions.test.ts`, "an input method's suggestion".
