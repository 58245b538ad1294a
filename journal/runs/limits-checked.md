# The limits, checked

An entry belongs in [docs/limits.md](../../docs/limits.md) only if no system can fix it. Somebody who wrote none of them checked each proof,
by asking three things. Do the two situations really look alike to whoever must answer? Do the agency's brief or the promises really need different answers?
And would another design get round it? This was reasoning only: nothing was run. The three that fail have since left the list.

| Entry | Verdict |
| --- | --- |
| A stop that is sent just before an embargo ends can be too late. | Holds. A message can be delayed for any time, and the item must go out if there is none. Waiting only moves the moment. |
| A PUT can put a colleague's words in another row. | Holds. The same bytes have two meanings. The proof does not excuse a poor guess where one meaning is far likelier, so the card is needed. |
| A key that is typed while a script's write is being saved is merged with it. | Holds for a key that is not yet saved, since no node need have heard of it, and it may not be refused. |
| A write that only a dead node has can appear when that node returns. | **Fails.** The proof assumes that one node accepts a write alone. If a write counted only once two homes had accepted it against the text that it named, a key that was saved meanwhile would void it. |
| A robot uses up its share of a story. | Holds. The requirements demand permanent ids and delete markers, so any finite budget ends. They say nothing for this budget's size. |
| Select all and Delete take a word that has just arrived. | Holds. The page has only keys and times, and those are the same. |
| Keys that neither a disk nor a node will take can be lost in a crash. | Holds, given that a laptop shows its own keys at once (promise 11). The 900 ms are a choice, and no part of the limit. |
| A cut-off node shows a revoked admin its status and its own copies. | Holds, since `?copy=local` must ask no other node. |
| A crash undoes a sign-out that has not finished. | Holds. Nothing has reached a disk. |
| A crash undoes a finished sign-out, if IndexedDB then cannot be read for 15 s. | **Fails.** The two cases look alike, but one answer is right for both: ask her to sign in. The page knows that it could not read, and her stories cannot be opened offline then anyway. |
| Two homes that reach nobody else cannot both save and recover by themselves. | Holds. It proves nothing about a reboot long after a whole rack has gone, so that stall is a known issue. |
| Two snapshots can lose a saved edit. | Holds. Every disk and message is as after a power cut. That it takes two, and not more, is a choice. |
| A machine that is reverted with its memory can give old text. | Holds. It matches a pause, which must not stop the story. |
| No node is replaced if a host of ZooKeeper dies before an emptied member has caught up. | **Fails.** The proof shows that a confirmed write to ZooKeeper could be undone. Here that does no harm, since the nodes write its data back. Two members could start afresh. |

## A second reading

Another reader, who wrote none of them, asked the same of five more. This too was reasoning only. The list of limits is closed: it takes only the first
release's bugs that have such a proof, and not the stall after a reboot. The first four below are not in it, but beside their promises, and stay there.

| Entry | Where it is | Verdict |
| --- | --- | --- |
| Staff can tell that a guessed id is taken. | Promise 31, access.md | [The proof](../decisions/restricted-stories.md#why-a-guessed-id-can-be-told-to-be-taken) **holds for those who may write**. Refusing in both worlds breaks "a story exists from its first edit", and a decoy gives one id two texts. For a `reader` it follows only from our interface. access.md gave the writer's reason for all staff, and is corrected. |
| Whoever has a backup's receipt keys can forge receipts. | Promise 16, operations.md | **A choice.** With public-key signatures a backup would need only the key that verifies. That would cost a signature for each delivery. |
| After a restore, customers can hear of the kill of an item that never went out. | Promise 19, wire.md | Holds. In one run an update after the backup sent the words early, and in the other it did not. The restored cluster is the same, and the first run's customers must get the kill. Only a customer knows which run it was, so it takes a feed that trusts what each says it has. |
| Of two addresses given to one link at once, one is kept. | Promise 33, formatting.md | **A choice.** A link has one address, so one must win. But a card could show the other, as it does for a field. |
| Two homes that reach nobody else cannot both save and recover. | Was in limits.md | The proof holds. But it explains what is left of the stall after a reboot, which is a known issue. **Moved to design.md.** |

Each of the nine entries that remain in limits.md was a listed bug of the first release, and passed the first reading.

## A third reading

An independent tester, who wrote none of the product or these proofs, tried to refute five more for release 0.4.0. The questions were the same.
A premise counted only if a requirement, a promise or the published interface demands it. What the present design happens to do did not count.
Two of the five were narrower than the bugs that they were offered for.

| Entry | What was tried against it | Verdict |
| --- | --- | --- |
| Words at a row's edge join a colleague's new row. | The proof has one run across the line break. The listed test has none: its table was pasted first, so either order keeps every run whole. | **Holds only for a run across the break.** `line-ends.test.ts` shows that case in Chromium, with its card. For the rest, a row that sorts after all else in its gap would do, or a deleted character at each row's end. That is costly, and not impossible. |
| A script's unanswered write lands beside later keys. | The proof's premise is that an answered write must merge with a key that was saved while it was on its way. We looked for who demands that. | **Holds for a PATCH**, by promise 21, and for any write beside keys that are not yet saved. **Fails for a PUT after a saved key.** 412 is a right answer there, and a store with one ordered log would give it. [The decision](../decisions/script-writes.md#why-the-thirty-seconds-stay-open) itself has an exact rule, which was left out for its cost. |
| Staff can tell that a restricted id is taken. | A decoy story for writers gives one id two texts. For readers, we tried refusing both ids, and opening both empty. | Holds. For writers it is logic. For readers it rests on the published interface, in which a story that does not exist opens empty, and the entry says so. `TakenIdTest` also compares eight routes for two restricted stories, and for a used and an unused private id. They gave the same bytes. |
| Founders that are installed again within a week found a second cluster. | A mark that `init` writes into the data folder, and that the first start uses up, fails for a copy of the unused folder. It also breaks the published rule that a node needs nothing from there. A mark elsewhere breaks the rule that a node writes nowhere else. | Holds, for founders whose own clocks are within the week. Any length of time leaves the same limit. `RetiredFoundersTest` states it. |
| A lost change that no laptop has proved | Closing every story until `confirm` would hide the older words of one whose first list is lost. But only once-restricted stories may wait, and `confirm` would have to open it all the same. Staff could read those words when the backup was made. | Holds. It does not cover what a returning disk or the cluster's folder knows, nor words that were written under the lost list. `UnprovedChangeTest` states it, and demands the last. |

## A fourth reading

An engineer who wrote neither the entry nor `LineEdgeTest` tried to refute "words at a cell's or a paragraph's edge". The question was whether any design closes it whole,
for stored stories too, while release 0.3.0 computes the same text. This was by reasoning alone, and nothing was run.

**It holds.** The test tries every single insert. It does not try edits of several steps, so those were tried here:

| Design | Why it fails |
| --- | --- |
| The digit's writer types it one gap further in: deletes the 0 of 130, and inserts "07" before it. | This does keep the digit out of the new row, whatever the names. But two people who do so at once make 130708, and it undoes a colleague's delete of the 0. An empty cell has no such gap, and retyping its tab doubles a column in the same way. |
| The row's writer deletes the old line break, and types both breaks anew. | The row still lies on one side of the old break's tombstone, in the gap that it shared before. |
| The row's writer retypes a whole neighbouring row. | A colleague's edits in that row are then stranded, or doubled. |
| The row's writer picks an id that sorts last. | Ids sort by user first, and a node takes only a user's own name. |
| Clients add a deleted character at each row's end when they open a story. | Two who are offline add one each, in the same gap, and tie as before. A tab of 0.3.0 types on whichever side its own rule picks. |
| Readers put such a row last, or move the words. | Release 0.3.0 then computes another text, unless the move is a new edit, which comes too late for whoever has read the first. |
