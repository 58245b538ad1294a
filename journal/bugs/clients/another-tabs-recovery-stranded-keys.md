# Another tab's recovery stranded the keys of whoever was typing (partly open)

A tab now leaves a recovery, a mending or a rebase to the tab in which somebody is typing. If it replaces the log all the same, the
typist's tab merges with the new log, and keeps its keys.

**Found by** a tester of the clients, in Chromium. After a restore a reporter typed on, with the desk open in another tab. That tab
recovered the story first. Hers then stayed at "Not saved, 88 edits in this tab only" for good, and told her to keep it open. It hit 2 of 8 users.

**Cause.** A recovery replaces the stored log, and other tabs had to load it again. A tab with a key that is not yet stored could not do so
without losing the key, and could never store it either.

**First fix.** A tab with no unstored keys of its own does not replace the log until no other tab has stored a key for 3 s. That
left the first key after a pause, and all keys after it. No wait can cover that one, since a key can come at any instant.

**Second fix.** The header of a replaced log says which steps were withdrawn. A tab with unstored keys reads the whole log, takes
it over, and appends to it, so nothing of the other tab's is dropped (`ReplacementMerge`).

- After a recovery or a mending, it makes its keys again as a second laptop of the user's would, by the recovery's notes.
- A clone's rebase leaves no notes, but does not change the text. The tab checks that the text without its keys is the very text that
  the rebase made, and makes the keys again at the same positions.

**Tests.** `storage.test.ts`, "a tab does not replace the log…" and "the first key after a pause…". With real nodes,
`restored-cluster.test.ts` and `cloned-laptop.test.ts`, "keys that…". `replacement-merge.test.ts` types at random.

**Cost.** With two tabs, a recovery can come 3 s later. A merge costs O(story) on the page's thread, as a recovery does. The header has one more
field until the log's next compaction. A tab of an older build ignores it, and drops it.

**Still open.** A tab merges only if it is sure where its keys belong. Otherwise it says that it can no longer save, and offers a download.
That is so if the log was replaced twice before the tab could read it (`storage.test.ts`, "replaced twice", which is expected to fail).
On a cloned laptop it is also so if both tabs had unstored keys, if the twin has used the ids of these keys too, or if the
keys include a comment or a change of state, and so did the rebase.
