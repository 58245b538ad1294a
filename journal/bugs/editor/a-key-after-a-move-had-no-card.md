# A key whose row had been moved away had no card

**How it showed.** Ben's caret was after 120, Ana moved that row, and 4 s later his key gave "5South".

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** A change counted as unseen for only 3 s.

**Fix.** If the passage around the caret was cut since the caret was placed, the next edit there is unaware of that cut, at any age. Moving the caret to the copy was rejected: between the cut and the paste there is no copy.

**Test.** `chosen-places.test.ts`, "a key opens a card".
