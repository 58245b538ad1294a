# A kill in a heavy story waited behind its readers, and got 503

**How it showed.** A tester of [the bound on decoded sign-offs](bug-heavy-sign-offs-ended-a-node.md) gave one story 8.6 MB of them, on real
nodes with heaps of 512 MB. While 16 readers listed it and 56 customers' requests fetched or polled, three of eight kills got 503. Before
that bound all eight got 200, after 5 to 14 s. One run each.

**Cause.** Kills and editors' lists have slots of their own, but then queued with all other requests for the one room in `SignOffMemory`.

**Fix.** Holds, kills and editors' lists have a second room of the same size. On the same load, all eight kills then got 200
within 0.33 s.

**Test.** `HeavySignOffsTest.aKillDoesNotWaitForThoseWhoReadItsFullStory`.

**Cost.** Requests together may hold sign-offs that weigh 1/16 of the heap, and not 1/32. Only editors can use the second half.

**Still open.** A kill in such a story still waits for other kills and for editors' lists. Customers' polls still take turns with readers, so
they can get its items, a kill too, as `delayed` while such a load lasts. All 48 polls of that last run did. Before the bound none did.
`PollBehindReadersTest` shows it. Requests for one story could share a loan. That has not been tried.
