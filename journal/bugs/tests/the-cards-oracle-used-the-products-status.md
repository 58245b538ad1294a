# The cards' oracle used the product's own statuses

**Found by** an audit of the tests of 0.4.0.

**How it showed.** The comparison of the sweep with judging every edit called the product's code for a card's status, so it could not see a wrong one. The one independent oracle never met the sweep, and knew only an editor's checks.

**Fix.** `status-oracle.ts` works out statuses step by step from the annotations' JSON. `screen-oracle.ts`, which goes by a record of each writer's screen, also runs against the sweep, and holds reporters' and editors' separate checks to that record. Neither found a wrong status.

The comparison still shares `judge` with the product, and says so: it shows that two implementations agree. The screens' oracle shares only the rule for where a sentence ends.

**Test.** `cards-oracle.test.ts`, with one more planted bug, in which a reporter's check counts as an editor's.
