# Fault runs on real processes

The simulator cannot show what Netty, RocksDB, Helix, TCP and a JVM that has just started will do. `./quillhouse faults`
can. It and its checker were written from the contract alone, by someone who wrote none of the product and did not read
the CRDT. [docs/promises.md](../docs/promises.md) says what it does and what it cannot see.

## Open: a restarted rack can miss the five seconds on a starved machine

After `rack-loss`, copies still differed 10.8 s after the last node was ready (run 8). Nothing was lost and no answer was
wrong. The test has not been changed, and the product has not been fixed yet. Three runs of that fault alone, at the same
commit, with 12 nodes, 400 laptops and seed 5, looked for the cause:

| Setting | Copies last seen to differ, each round | Verdict |
| --- | --- | --- |
| TLS, on 6 shared cores | 8.3 s, 4.5 s | broken |
| No TLS, on 6 shared cores | 4.0 s, 10.0 s | broken |
| TLS, on all cores, under `nice -n -10` | 4.0 s, 2.1 s, 5.5 s | broken |

The machine's load average was 100 to 160 on 32 cores throughout. A node took 7 to 16 s to start, against 2 to 6 s in the
runs where the same fault passed (2 and 6). So starvation is part of it; it has not been tried on a quiet machine.

What the logs and the record show:
- Those that are late are mostly restarted nodes, worst the one that also starts ZooKeeper, and laptops that may use no other node.
- A restarted node joins Helix 20 s after it is ready, so that work runs just when it should be catching up.
- Peers give up on it after 2 s without an answer, dial again, and so throw away the repair or the TLS handshake under way.
- The roll call adds to this: it opens up to a few hundred HTTP connections, some to nodes that have only just started.

The first guess was that TLS handshakes alone were to blame. The run without TLS showed otherwise.

## The runs

All on one 32-core machine that was busy with other work, so the times say little. Faults last 8 s unless stated.

| | Commit | Nodes, laptops | Faults | Edits saved | Verdict |
| --- | --- | --- | --- | --: | --- |
| 1 | 0503b15 | 3, 16 | the short run, 3 s each | 1,351 | held |
| 2 | def0622 | 6, 200 | 11 kinds: processes, disks, laptops (before Helix was wired in) | 42,412 | held |
| 3 | def0622 | 6, 200, TLS | every kind of cut, and `mixed` twice | 41,679 | held |
| 4 | bb83521 | 30, 4,200 | `none`, `kill`, `node-cut`, 10 s each | 280,017 | held, but too slow to prove the 5 s: see below |
| 5 | 33cccb2 | 3, 16, on two cores | the short run, twice | 1,432 (the first) | held; 130 s, then 83 s with C1 only, as the test runs it |
| 6 | 33cccb2 | 9, 200 | `dead-node`, `rack-loss`, disks, `blackout`, the long cut, `mixed` | 74,501 | held |
| 7 | 0b1f6f4 | 6, 200 | failing disks, two lost disks, `node-swapped` | 39,437 | held |
| 8 | 4fc1988 | 12, 400, TLS | all that there were (24), seed 5 | 307,495 | **FIVE_SECONDS broken** after `rack-loss`; all else held |

`faults load` and `faults check` were also tried on three nodes, all killed 4 s before the load ended: all held.
No run has yet had every fault at full size. That load took 42 GB for the laptops alone, and brought the machine's load to 420.

The worst wait for a save, in ms, from the laptops that were free to fail over:

| Fault | Runs 2, 3, 6 and 7 | Run 8 (starved) |
| --- | --: | --: |
| `kill` | 207 | 108 |
| `pause` | 270 | 491 |
| `rolling-restart` | 700 | 8,129 |
| `rack-loss` | 93, 270 | 1,072 |
| `failed-disk` | 236 | 1,399 |
| `wiped-disk` | 83, 95 | 422 |
| `old-disk` | 105, 187 | 389 |
| `dead-node` | 302 | 1,940 |
| `node-swapped` | 164, 94 | 1,008 |
| `node-cut` | 381, 56 | 953 |
| `one-way-cut` | 252 | 65 |
| `partial-cut` | 146 | 115 |
| `long-rack-cut` | 617, 270 | 242 |

The 8 s in the rolling restart has not been explained. Under the other faults no two homes can be reached, or the laptops
themselves restart, and a save waits for as long as that lasts.

## Planted bugs

`trials/planted/run-faults` gives each the same ten rounds on 6 nodes with 120 laptops. With nothing planted, all held.
Where copies never match, the run stops early and also reports STAYS_UP, which is left out here.

| Bug | Caught by |
| --- | --- |
| `acknowledge-one-copy` | TWO_DISKS, FRESH_READS |
| `skip-fsync` | TWO_DISKS, FRESH_READS. This patch votes before the write is even made. A write that is made and never fsynced would pass: only a power cut or the simulator can show that. |
| `answer-before-catching-up` | FRESH_READS (both versions of the patch; the second had two rounds) |
| `plain-fugue` | WHOLE_RUNS, 25 times in three rounds. The patch also makes some deletes miss, which five more promises caught; the same rounds without it held. |
| `drop-held-edit` | NO_SILENT_LOSS, SAME_TEXT, EXACT_DELETES |
| `delete-shard-early` | HEALS |
| `answer-on-one-home`, `copy-from-one-home` | FRESH_READS |
| `trust-old-disk` | **Missed at first.** `old-disk` left two good homes, so no answer could be wrong. `old-witness` was added for it, and catches it by FRESH_READS. |
| `repair-only-at-start` | SAME_TEXT |
| `delete-the-neighbour` | SAME_TEXT, NO_SILENT_LOSS |
| `laptop-reuses-author` | NOTHING_LOST and three more |
| `laptop-skips-fsync` | **Not caught**: it takes a power cut. |
| `count-any-content` | **Not caught**: these laptops never forge. |
| `hold-without-bound` | Not run: nothing here floods a node. |
| `plain-fugue-parent` (R1 off, R2 on) | **Not caught.** A split then needs three authors racing in one gap, which is rare under this load. |

The first `plain-fugue` patch was caught for the wrong reason: it missed one of the CRDT's two ways of ordering, so copies
diverged, and the check for split runs never fired. Reading *which* promise broke is part of the test.

## Choices

**How to follow a character.** Tagged words are easier to read, but can be cut by a delete or an insert, and a keystroke is
one character. A code point that is used once in each story needs no parsing. The price is a hot story of 500,000 characters.

**How to know who had seen what**, without the CRDT's ids. A reply names the two neighbours of an insert. If the right one lies
beyond a character that was never deleted, the typist did not have that character. Nothing more is needed for the no-split promise.

**How to cut.** A proxy acknowledges packets for the peer, and so hides TCP's back-off. Rules on loopback addresses would miss
ZooKeeper, which need not bind its source address. So each node has a network namespace, and packets are dropped on the bridge.

**How to see five seconds.** The first roll call took stories in any order, read each as it went, and put a story that differed at the
back of the queue. At full size it took 10 to 18 s, so a story could be late unseen. Now the latest edits go first, a story that differs is
looked at again on time, reads come last, and the report gives the share of the stories that it saw to match in time.

**How to see a shard deleted early.** The other two homes have the edits, so no text is lost and no answer is wrong. The run polls the
retiring node's copies without rest, and asks its rack the moment that one is gone.
