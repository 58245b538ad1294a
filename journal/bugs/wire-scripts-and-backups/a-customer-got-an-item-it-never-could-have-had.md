# A customer got the correction of an item that it never could have had

**How it showed.** An independent tester dropped the desk while the item was under embargo.

**Cause.** An earlier purchase counted from when the words were taken.

**Fix.** It counts only if their embargo had ended too.

**Test.** `EntitlementTest.aDeskThatWasDroppedUnder…`.
