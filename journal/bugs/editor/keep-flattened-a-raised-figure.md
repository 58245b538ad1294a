# Keep turned 10⁶ into 106

**How it showed.** A card showed 106, and keeping that wording typed it plain.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** A wording was plain text.

**Fix.** Its characters bring the styles that they had.

**Test.** `chosen-places.test.ts`, "a kept wording".
