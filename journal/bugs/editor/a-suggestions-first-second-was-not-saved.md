# A suggestion's first second was not saved

**How it showed.** A reload lost it, under "Saved". After an input method's suggestion was accepted, the old text stayed for 15 s.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** It was stored on a timer. The editor waited for the end of a composition that had moved to another box.

**Fix.** Each key stores it. The editor is not told of that composition.

**Test.** `exact-suggestions.test.ts`.
