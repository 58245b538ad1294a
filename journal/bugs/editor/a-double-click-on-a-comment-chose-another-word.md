# A double click on commented words selected another word

**How it showed.** A double click on "12" and the keys 14 gave "12 people died on 14."

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** The first click opened the side panel, which moved the text under the second.

**Fix.** A panel that a click in the text opens lies over the text, until the user types or points at it ([why](../../decisions/a-click-moves-no-text.md)).

**Test.** `chosen-places.test.ts`, "a double click on commented words".
