# Typing over a selection that had been replaced said nothing

**Found by** an independent tester, in Chromium.

**How it showed.** Ana selected 12, Ben replaced it by 13, and she typed 14. The story read 1314 and had a card, but the page did not tell her, as the manual says it does.

**Cause.** The notice was given only if some of the selection was spared. Hers had shrunk to a caret, so there was nothing to spare.

**Fix.** Typing at what is left of such a selection gives a notice too.

**Test.** `changed-tables.test.ts`, "typing over a selection that a colleague has replaced says so". It failed before the fix.
