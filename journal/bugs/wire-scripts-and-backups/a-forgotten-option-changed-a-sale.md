# A forgotten option sold more, or stopped the kills

**Found by** an audit of the manual, and an independent tester.

**How it showed.** `customer set` that left out one of two filters sold more. One that left out `--push` dropped the URL, and exited with 0.

**Cause.** Only the dropping of all filters was guarded.

**Fix.** The command is refused if it leaves out a filter, the URL or the format that the record has, unless `--drop` names it. It judges the record whose tag it sends, so a race cannot get past it. HTTP is unchanged, since a body must spell out every member.

**Test.** `DeliveryTest.aCommandThatLeavesOutAFilterTheUrlOrTheFormatIsRefused`.
