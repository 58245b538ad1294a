# Undo took off a colleague's own bold

**How it showed.** Ana made a line's last word bold. Ben went on with plain words and then a bold one. Ana's undo made his plain too.

**Found by.** An independent tester, trying to break the fixes that had just been made.

**Cause.** The fix that let undo follow bold's growth took in all that had been added at its end, whoever had styled it.

**Fix.** It follows only the unbroken run that has its look from the same user's marks. Redo covers the same run.

**Test.** `chosen-places.test.ts`, "undoing and redoing bold leaves".
