# A late buyer got old words, and not their correction

**Found by** an independent tester, from the code.

**How it showed.** A customer passed a correction, and then bought its desk. A repeat of the release followed, and was listed.

**Cause.** Each entry was judged alone, by the record of its moment.

**Fix.** If a purchase has changed since an item's last revision, or its last correction, hold or kill, those are listed with any earlier one. Pushes do the same. Spare lanes listed only the last revision, which hid a correction behind an update for another desk, and now share the rule.

**Test.** `EntitlementTest.aLateBuyer…`.
