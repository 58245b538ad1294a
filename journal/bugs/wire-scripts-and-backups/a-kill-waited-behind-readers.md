# A kill in a heavy story waited behind its readers, and got 503

**How it showed.** A tester of [the bound on decoded sign-offs](heavy-sign-offs-ended-a-node.md) gave one story 8.6 MB of them, on real
nodes with heaps of 512 MB. While 16 readers listed it and 56 customers' requests fetched or polled, three of eight kills got 503. Before
that bound all eight got 200, after 5 to 14 s. One run each.

**Cause.** Kills and editors' lists have slots of their own, but then queued with all other requests for the one room in `SignOffMemory`.

**Fix.** Holds, kills and editors' lists have a second room of the same size. On the same load, all eight kills then got 200
within 0.33 s.

**Test.** `HeavySignOffsTest.aKillDoesNotWaitForThoseWhoReadItsFullStory`.

**Cost.** Requests together may hold sign-offs that weigh 1/16 of the heap, and not 1/32. Only editors can use the second half.

A kill in such a story still waits for other kills and for editors' lists.

## Polls waited behind readers too

**How it showed.** On the same load, all 48 polls got the story's items, a kill too, as `delayed`. Before the bound none did.

**Fix.** Polls have a third room. On that load 39 of 48 polls had delayed items before this, and none of 275 after it. One run each.

**Test.** `PollBehindReadersTest.aPollDoesNotWaitForThoseWhoReadAFullStory`.

**Cost.** Requests together may hold sign-offs that weigh 3/32 of the heap. Nine stories of 11 MB each were listed, killed and polled at
once for 50 s, on a node with a heap of 512 MB, and it did not run out. In the first run kills took up to 0.61 s, against 0.26 s
while most polls got nothing.

**Not taken.** Requests for one story could share a loan. But each may have decoded the story at a different moment, so one loan would
no longer bound their memory.

**Still open.** Polls take turns with each other, and only one full story stays decoded. So all 140 polls of the run with nine such
stories had delayed items. `PollBehindReadersTest.norForAPollOfAnotherFullStory` is expected to fail.
