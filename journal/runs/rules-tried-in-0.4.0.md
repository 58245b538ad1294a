# The rules of 0.4.0, tried on real processes

An independent tester, who wrote none of the product, tried to break each new rule with three real nodes, by the commands, HTTP and Java laptops. **No scene lost a word, leaked one or gave a wrong text.**
Four messages were wrong. The tester did not try their writers' fixes. The browser's page was not tried.

Each scene ran once on the build that is named, on three cores of a full machine. The scripts are in [rules-tried-in-0.4.0](rules-tried-in-0.4.0).

## The scenes

| Scene | Build | What was tried | Result |
| --- | --- | --- | --- |
| `site-lost.mjs` | 43467564 | The followed copy lacks a removal, a first list, a grant, a kill, an update to another desk and a whole item. One kill is still owed to a push customer, and the far folder has an old record. Three users try nine routes and search, after the restore, a restart and a "no". `confirm` runs with a rack down, and the proof of the removal comes after it. | Held. All lost words came back, and no outsider saw them. Before `confirm` three customers got only kills. The customer with the lost update got a hold. |
| `rebuild.mjs` | 43467564 | Two disks are lost with a removal, a first list, a kill and two customers' records. A member and two customers keep asking through `cluster recover`, a restart and a refill. One disk returns after `confirm`. A second rebuild follows. | Held. Old tokens got 401, the records came back from the folder, and the returned disk closed both stories again and had its kill pushed. |
| `second-loss.mjs` | b1a81c57 | A restore has no receipt keys and no old folder. A closed story is archived, and that cluster is backed up and restored before any `confirm`. Claims and a change of a record come while the admin reads the prompt. | Held, but for the last find below. The late yes confirmed only what had not changed, and all words came back. |
| `writes.mjs` | 829eb856 | Late, repeated and rival writes of a text, a headline, fields and a list, with tags and without. Then three users add words by compare and set, through ten kills and pauses, and abandon a quarter of their tries. | Held. Of 226 writes with 200, none was missing. No read was old, and nothing that was read went away. |
| `ledgers.mjs` | 829eb856 | Two users race 280 times with writes that change nothing, to a text and to fields, with late copies and a backup. It is then restored. | Held. Each race had one winner, and no tag came twice. |
| `clones.mjs` | 829eb856 | Two laptops draw the same author in 40 stories, by a stand-in for Java's random source. Two backups of one are restored and typed in, beside a colleague. | Held, through 51 disputes. No letter was doubled or lost. No laptop stopped, so that path was not seen. |
| `key-and-founders.mjs` | f6db3caf | A wrong, a cut and an old cluster's `cluster.key`. Then founders eight days on, with used, missing, unused and mixed folders. | Held. No story was called damaged, and no late founder answered. |

Two changes of a list got 412 on a retry though their unanswered first try had been made, since another had replaced it. scripting.md says so.

The tester's scripts had two faults. `writes.mjs` outgrew a byline's 200 characters, and got 400 from then on. `key-and-founders.mjs` rewrote a clock's file that a node had mapped, which killed that node twice.
So it never reached `cluster recover` of late founders, which `FirstStartTest` has.

## What was found

| Find | Now |
| --- | --- |
| `confirm` printed a proven removal among the lost grants, under "Give again those that are still right". An admin could have readmitted that user. | It is listed apart. |
| A member's laptop with no copy of a closed story was told that its `open` was not retryable. | It is retryable. |
| With a wrong `cluster.key` in the operator's folder, `status` called three running nodes down. | It names the key. |
| After a restore of a cluster that had itself never been confirmed, `confirm` asked only about kills since the second backup. Those that the first had lost would go out after a truthful yes. | It asks about the earlier loss. The first restore's question about archivings is still lost, which is a known issue. |

## The independent check

trials/promises now sends tags, and confirms after each restore and rebuild. It has four new promises, N81 to N84, and demands more under N33, N39 and N62. PROMISES.md has the present N33, N60 and N67.

| Change to the judge | Effect |
| --- | --- |
| An update that replaces a correction or a lifting under embargo has that one's audience. | It excuses such an update, and now also demands it. |
| A customer that bought a desk late may miss a correction or hold, if it was given a later one. | It excuses only that. Our first version also excused words with no desk, which a new spoiling showed. |
| A stop that had no answer when the backup began may come back under a new id. | It excuses only that, with a higher revision and the old id gone. A run had failed on such a hold, which follows [the new rule](../decisions/a-restore-never-guesses-a-verdict.md). |
| Words give way to their hold only if a node lacked two racks. | Stricter |

Three cores could not carry even twelve laptops, since the scripts' and editors' work does not shrink with them. Seed 5501 had PUTs that got no answer for three minutes, which is a known issue, and ended when a proof could not be read.
So the runs below have `NODES=3 LAPTOPS=12 RATE=0.3` and the new `PAUSES=8`. The cores were still 97% busy in calm. **They say nothing about the five seconds, and are no substitute for the whole check.**

| Seed | Build | Rounds | Broken |
| --- | --- | --- | --- |
| 5502 | 5bf20cee, before the rules | Five, a restore and both rebuilds, stopped before its last reads | 7, and as they should be 21, N33, N39, N62, N81, N82 and N83. N84 had failed at seed 5501. |
| 5503 | b1a81c57 | Five with `held-up-grants`, and a restore | 7, and the repeated hold above. The check's own `confirm` could not find the nodes' names, so we stopped it. |
| 5503 | b1a81c57, with both faults of the check mended | Four, a restore and both rebuilds | 7, by 0.13 s, and 19 |

That last run was whole. N81 to N84 held in 862 cases, and so did all else that it checked.

**19 was broken by time.** After the lost disk's return the feed answered 503 for 28 s, kills included, while six nodes on three cores repaired it. One customer gave up within those, and so lacked four kills that the disk had brought.
The two that polled afterwards got them. We did not lengthen its patience, and do not know how long that repair takes on idle cores.

`--doctor` caught each of the 22 new spoilings, on one record or another.
