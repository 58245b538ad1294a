# This laptop's rows ignored the filters

**How it showed.** Sixteen rows stood above "15 in all", and offline a desk's list had every story. The writer "Ben" found none of ben's.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** A laptop's list has no desks, writers or threads. Users' names are exact, since two users may differ by a capital.

**Fix.** Online, such a filter lists only what the cluster found. Offline, the list names the filters that it cannot apply: applying them would take an index on each laptop. `writer` ignores capitals, as `assignee` does. `mine` is still exactly one user.

**Test.** `true-messages.test.ts`, the three tests of filters.
