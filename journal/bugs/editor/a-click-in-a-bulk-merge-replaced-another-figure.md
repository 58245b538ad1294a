# A click during a bulk merge replaced another figure

**Found by** an independent tester of [that change](../../decisions/bulk-merging-in-a-browser.md). No release had it.

**How it showed.** Three reporters returned, and one had added a line above. Ana double-clicked the 12 in "12 people died" and typed 14.
"87 people were hurt" became "14 people were hurt", in five runs of five.

**Cause.** The page stood still, and her click then landed on the new layout.

**Fix.** We undid the change.

**Tests.** None, since the code is gone.
