# `customer set` stored names that matched nothing

**Found by** an independent tester, with values as a spreadsheet gives them.

**How it showed.** A name with a byte order mark left its customer with no record, and so with every item. `--desk sport,world` bought nothing.

**Cause.** Any string was a name or a desk.

**Fix.** Such a name is refused, and so is a comma in `--desk`. Desks are compared without what is unseen at their ends, in stories too. We first refused commas over HTTP as well, which would have made a real desk such as "Arts, Culture" unsaleable.

**Test.** `DeliveryTest.aRecordIsReplacedOnly…` and `EntitlementTest.aDeskMatchesWhatever…`.
