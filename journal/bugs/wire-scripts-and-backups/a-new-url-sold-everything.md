# Setting only a customer's URL gave it every item

**Found by** reading the manual for defaults that do harm.

**How it showed.** `customer set times --push URL` replaces all of a record's options. So it dropped the desks that `times` had bought, and said nothing.

**Fix.** The node refuses a change that drops all of a record's filters, unless it has `all=true`, which `--all` sends. It checks that against the record that the change replaces, so a race cannot get past it.
We did not make the command keep the options that are left out: a script that relies on it to drop one filter would then go on selling that desk.

**Test.** `ConfirmTest.onlyWhatWasShownIsPutInForceAndDroppingAllFiltersNeedsAll`.
