# Fault runs on real processes

Beside the simulator we run real nodes and laptops under kills, partitions and power cuts, record
everything that clients send and get back, and check that record against each promise. The checker
sees only the public interfaces, and we trust it because it catches bugs that we plant on purpose.

[docs/promises.md](../../docs/promises.md) says what it checks and what it cannot see. [The independent
check](../decisions/independent-check.md) has later results, and [changed tests](changed-tests.md) reviews each
test that was changed after a failure.

## The problem

[The simulator](../decisions/simulator.md) cannot show what Netty, RocksDB, Helix, TCP and a JVM that has just
started will do. `./quillhouse faults` can. It and its checker were written from the documented
commands and HTTP API alone, by someone who wrote none of the product and did not read the CRDT. A
run is a series of *rounds*, each with one named fault, a heal, and five seconds in which copies
must come to match. Names in capitals, such as FRESH_READS, are the promises.

## The design

**How to follow a character.** Tagged words are easier to read, but can be cut by a delete or an
insert, and a keystroke is one character. A code point that is used once in each story needs no
parsing. The price is that the run's hot story has 500,000 characters and not two million, since
code points run out.

**How to know who had seen what**, without the CRDT's ids. A laptop's reply names the two neighbours
of an insert. If the right one lies beyond a character that was never deleted, the typist did not
have that character. Nothing more is needed for the no-split promise.

**How to cut the network.** A proxy acknowledges packets for the peer, and so hides TCP's back-off.
Rules on loopback addresses would miss ZooKeeper, which need not bind its source address. So each
node has a network namespace, and packets are dropped on the bridge.

**How to cut the power.** `kill -9` leaves the page cache. So each node and each process of laptops
has ext4 on a loop device, which is shut down without a flush once they are dead. Killing first
means that no program ever sees an error that a real cut would not give it.

**How to see five seconds.** The first version of the check took stories in any order, read each as
it went, and put a story that differed at the back of the queue. At full size it took 10 to 18 s, so
a story could be late unseen. The second took the latest edits first, and still saw as few as 4% of
the stories in time, with looks that took processor from the healing that they timed. Now each copy
remembers when it last changed, and the run looks only after the five seconds. The laptops'
`changed` events could not do that: on every laptop of the hot story they would be a million a
second, and nodes have none. A laptop that was made to apply edits 5.6 s late was caught, and
reported as 5.594 s late.

**How to provoke a refusal.** Pasting nine million characters provoked none, because a laptop sends
only 256 KB of a story before it waits. `flood` uses 320 stories, and freezes two racks. It drew
1,231 refusals on three nodes, 103 of them of the desk's own laptops, and 1,589 on nine with TLS.
With laptops that never retry, it fails.

**How to check two million characters**, which the checker cannot follow. `long-merge` types so that
the text is known beforehand. The home died with 1,522 and 4,570 of the 40,000 edits saved, in those
two runs, and the rest were saved within 3.6 s.

**How to see a shard deleted early.** When a retiring node deletes a shard too soon, the other two
homes have the edits, so no text is lost and no answer is wrong. The run polls the retiring node's
copies continuously, and the moment that one is gone it asks the rest of that rack for it.

## What the runs found

No run that reached a verdict lost a saved edit. These are the main failures, and the sections after
this one have every run.

| Failure | Outcome |
| --- | --- |
| On a starved machine, copies differed 10.8 s after a restarted rack was ready, and a save took 8 s in a rolling restart | Three attempts: see [restarting](../decisions/restarting.md) and [healing](../decisions/healing.md) |
| A node that had been away answered a revoked user | Fixed: it checks the token again before it answers |
| On separate machines, revocations and embargoes went wrong between two clocks | Fixed: 250 ms of slack |
| The checker rejected a revocation that was carried out late | The checker was wrong, and was changed |
| Four planted bugs were missed | A new kind of round for each |

## Planted bugs

`trials/planted/run-faults` gives each the same rounds on 6 nodes with 120 laptops. With nothing
planted, the ten that there were at first all held. Where copies never match, the run stops early
and also reports STAYS_UP, which is left out here.

| Bug | Caught by |
| --- | --- |
| `acknowledge-one-copy` | TWO_DISKS, FRESH_READS |
| `skip-fsync` | TWO_DISKS, FRESH_READS. This patch votes before the write is even made. |
| `answer-before-catching-up` | FRESH_READS (both versions of the patch; the second had two rounds) |
| `plain-fugue` | WHOLE_RUNS, 25 times in three rounds. The patch also makes some deletes miss, which five more promises caught; the same rounds without it held. |
| `drop-held-edit` | At first NO_SILENT_LOSS, SAME_TEXT, EXACT_DELETES. In a later run only 2 of 79,733 edits showed it, since laptops send again what is overdue. `back-to-front` never does, and catches it by NO_SILENT_LOSS at its first try. |
| `delete-shard-early` | HEALS |
| `answer-on-one-home`, `copy-from-one-home` | FRESH_READS |
| `trust-rolled-back-disk` | **Missed at first.** `old-disk` left two good homes, so no answer could be wrong. `old-witness` was added for it, and catches it by FRESH_READS. |
| `anti-entropy-only-at-start` | SAME_TEXT |
| `delete-the-neighbour` | SAME_TEXT, NO_SILENT_LOSS |
| `laptop-reuses-author` | NOTHING_LOST and three more |
| `laptop-skips-fsync` | **Missed at first.** LAPTOP_DISK, 12 times, and OWN_EDITS, in `laptops-power-cut`. That round stalls the laptop's disk, so that the nodes' acknowledgement gets ahead of it. |
| `laptop-never-fsyncs` | LAPTOP_DISK, OWN_EDITS, NO_SILENT_LOSS and EXACT_DELETES, by the power cuts |
| `node-never-fsyncs` | TWO_DISKS, NOTHING_LOST and eight more, among them FIELDS, TRUE_SIGN_OFFS and WHOLE_FEED, by `power-cut` |
| `count-any-content` | **Missed at first**, since laptops never forge. EXACTLY_ONCE, SAME_TEXT and two more, in `forgery`. |
| `hold-without-bound` | Not run: nothing here floods a node with edits that must be held. |
| `plain-fugue-parent` (R1 off, R2 on) | **Missed at first.** A split then needs three authors racing in one gap. WHOLE_RUNS, 291 times, once `crowded-gap` arranged that. |

The first six were planted again once the load had sign-offs and the rest, each in a run of at least
the round that is meant for it, and all were caught.

The first `plain-fugue` patch was caught for the wrong reason: it missed one of the CRDT's two ways
of ordering, so copies diverged, and the check for split runs never fired. Reading *which* promise
broke is part of the test.

## The first runs

All on one 32-core machine that was busy with other work, so the times say little. Faults last 8 s
unless stated.

| | Commit | Nodes, laptops | Faults | Edits saved | Verdict |
| --- | --- | --- | --- | --: | --- |
| 1 | 0503b15 | 3, 16 | the short run, 3 s each | 1,351 | held |
| 2 | def0622 | 6, 200 | 11 kinds: processes, disks, laptops (before Helix was wired in) | 42,412 | held |
| 3 | def0622 | 6, 200, TLS | every kind of cut, and `mixed` twice | 41,679 | held |
| 4 | bb83521 | 30, 4,200 | `none`, `kill`, `node-cut`, 10 s each | 280,017 | held, but the check was too slow to prove the 5 s |
| 5 | 33cccb2 | 3, 16, on two cores | the short run, twice | 1,432 (the first) | held; 130 s, then 83 s with C1 only, as the test runs it |
| 6 | 33cccb2 | 9, 200 | `dead-node`, `rack-loss`, disks, `blackout`, the long cut, `mixed` | 74,501 | held |
| 7 | 0b1f6f4 | 6, 200 | failing disks, two lost disks, `node-swapped` | 39,437 | held |
| 8 | 4fc1988 | 12, 400, TLS | all that there were (24), seed 5 | 307,495 | **FIVE_SECONDS broken** after `rack-loss`; all else held |

`faults load` and `faults check` were also tried on three nodes, all killed 4 s before the load
ended: all held. That load at full size took 42 GB for the laptops alone, and brought the machine's
load to 420.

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

The 8 s in the rolling restart is explained in [restarting](../decisions/restarting.md#the-first-attempt). Under
the other faults no two homes can be reached, or the laptops themselves restart, and a save waits
for as long as that lasts.

## The first independent check

Commit a75ed88 was checked by someone who wrote none of the product or its tests, on virtual
machines of 4 cores, whose speeds differ by up to twice. Each run was made once. No saved edit was
lost and no answer was wrong. **The five seconds were missed in three places:**

- **A restarted rack, with TLS, on one small machine.**
  `faults --tls --nodes 12 --laptops 400 --hot-characters 100000 --seconds 8 --seed 5 --faults rack-loss,rack-loss`.
  In the first round, where the rack took 23 s to start, a laptop was still behind at 5.8 s and a
  restarted home at 5.5 s. All matched by 7.3 s; in the second round, by 5.3 s.
- **Simulator seeds 49000483 and 49000181.** In both, all three founders have been replaced, and a
  laptop knows no living node, so it stays behind. In the first it had been connected all along, but
  hears of members only when it is welcomed. In the second it had heard of them and was restarted.
  Its edits stay on its disk. Both are [fixed](../bugs/earlier.md) since.

| Run | Faults | Edits checked | Verdict |
| --- | --- | --: | --- |
| 30 machines, TLS, 4,200 laptops, 130 s | Power cuts of a node, a ZooKeeper member and a rack; a pause; a rack cut off from the nodes, and one from everybody | 598,976 | held; the worst save took 1.8 s |
| The same, 45 s | The power of all 30 cut 5 to 18 s before the laptops were killed. Read from two racks alone, and then from all | 191,335 | held, both times |
| 6 nodes and 100 laptops on one machine: seeds 138 to 145, the last with TLS | All 25 kinds between them, none left out | 117,541 | held; copies matched by 2.2 s |
| 12 nodes and 400 laptops on one machine, seed 5 | `rack-loss` twice | 26,563 | held; matched by 2.8 and 3.9 s |
| The same with TLS | `rack-loss` twice | 31,557 | **FIVE_SECONDS broken** |
| Simulator: 5,000 seeds from each of 0, 49, 50, 51 and 53 million | | | **2 of 25,000 failed** |

- The 4,200 laptops were eight `faults load`s, each with its own stories and a hot story of 100,000
  characters. So no story had 150 typists.
- Their last cut healed 15 s or more before the typing stopped. Copies matched within 2.2 s of that,
  which says little about the time to heal.
- The power cuts were real: a file written without fsync 5 s earlier came back empty. No laptop's
  power was cut.
- Twice in five power cuts of a ZooKeeper member, it found a log with no snapshot and emptied
  itself. In the end all 30 nodes had joined, and every shard had three copies.
- The simulator let reads be stale in 1,269 seeds (5%), after a rollback that nobody could notice.
  It ended 31 early, for a home replaced during a dispute.

What was promised at that commit, and not checked:

- **No test found:** a restore that is interrupted and run again; an upgrade from one build to
  another; that the alerts fire (only their metrics' names are checked); the systemd unit and the
  HAProxy file; the order and bounds of a node's start.
- **Never under the fault run's load:** search, backup, sign-in, overload and browsers.

## With sign-offs, fields, `put`, revocation and power cuts

| Nodes, laptops | Faults | Verdict |
| --- | --- | --- |
| 6, 120 | The three power cuts, `crowded-gap`, `forgery` and three more | held; 18,489 edits, 296 sign-offs |
| 3, 40, TLS | `faults load`, a power cut of its disk, `--resume`, a node killed | EXACT_PUTS broken, because the load gave `put` an option that had just been removed; all else held |
| 9, 300; and 6, 40 | Every fault; and six | No verdict. The first was stopped, and the second ran out of time, at a load average over 200 |
| 6, 120, four runs with unrelated bugs planted | Up to 14 | **SHUT_OUT broken** in each: see below |
| 30, 4,200, at aecaeca | 19 kinds, of 3 s | **No verdict**: see below |
| 6, 60, after the fix | The three power cuts, `back-to-front`, `forgery`, `mixed` | held; 9,657 edits, 166 sign-offs |
| 6, 60, three runs at f401584 | 22 more kinds between them | held; 55,045 edits, 644 sign-offs; copies matched by 3.2 s |

**A revoked user was answered.** A node that had been away took the request, heard of the revocation
while it waited for the homes, and said "no such story". It looked at the token again only after a
read that found something. A test written for that showed that it also took a revoked editor's
sign-off. Both are fixed.

**The checker was wrong once.** It wanted every token issued after a revocation to be good. But a
paused node carried out an earlier try, which had got no answer, after the repeat had succeeded.
That is now allowed, for one token for each such try, and is a stated limit.

**On a starved machine the five seconds were missed.** In two of those four runs, at a load average
near 300 on 32 cores, copies differed up to 8 s after a cut or a restart. One of the two bugs that
were planted there should not delay a repair.

**At full size**, on a quiet machine of 32 cores, the run kept 24 cores busy on average and took up
to 78 GB. Setting up took 82 s and a round 39 s on average. After each of the 19 rounds all copies
came to match, and no process died unasked. The run then passed its limit of 15 minutes while it was
checking, and the verdict was not kept, so nothing is known of the other promises. Looking at every
copy took 3.4 to 18.8 s, so at this size it proves the five seconds for only some of the stories.
The other eleven kinds were not reached. [The latest check](../decisions/independent-check.md) got a verdict for
34 of 36 kinds.

## A full-size run that did not finish

At 1184281 we started every round at full size, on a machine that was also building and running
simulators. That was a mistake. Its load average was 300 to 400, and a save took 349 ms at the median
before any fault. In the 31st of 39 rounds the machine ran out of memory, and we stopped the run.

The record of the first 30 rounds has 3.9 million saved edits. **FIVE_SECONDS was broken**: after
`desk-cut`, 330 of 1,961 stories matched late, the last after 11.5 s. We think that this is the
collapse past capacity, since all 4,200 laptops return at once, but did not confirm it. In the other
rounds copies matched within 3.4 s. The checks that need the final texts could not run: NOTHING_LOST,
EXACT_DELETES, WHOLE_RUNS and most of EXACTLY_ONCE. The rest of the checks that had cases held.

## The second full-size run

At 7c464969 all 40 rounds ran, in 63 minutes, with 9.7 million saved edits. Nothing saved was lost,
and no read, sign-off or feed page was wrong. **It failed all the same**, for three reasons.

- **The machine was full, with no fault.** Its load average was 200 to 370 on 32 cores. A save took
  0.5 to 1.7 s at the median, and the nodes said "the desk is busy" 9,859 times in the calm round.
  That alone broke OWN_SHARE, which allows no refusal during the attack.
- **FIVE_SECONDS was broken in `rack-loss` (14.7 s), `long-merge` (5.1 s) and `flood`.** In the first,
  the late keys were those of laptops that may use only one node, which had just restarted and took
  9 s to load the hot story. In 36 rounds all copies matched within 4.8 s.
- **The hot story outgrew the test.** Its code points ran out in round 31, so nobody typed in it
  after that. With 1.1 million pieces, 112 replicas filled the heap of each process that hosts
  laptops. 18 laptops took over three minutes to open it, where one alone takes under a second. In
  the last round those processes did nothing but collect garbage, and we killed them to get a
  verdict. The findings under SAME_TEXT, EXACT_DELETES and NO_SILENT_LOSS that it printed are of those
  laptops. The run now replaces the hot story in time.

**Do the nodes shed load only because the laptops take their processors?** We still do not know, but
lowering the laptops' priority does not stop it. These are calm rounds with 30 nodes and 4,200
laptops, on a machine of 32 cores that ran nothing else. 4b94e7e cannot [shed load](../decisions/saturation.md),
and its runs alternated with those of c1901fa1. In the runs marked \*, the machine's host took
processor time from it.

| Commit | Laptops' `nice` | Round, s | Save p50, ms | Save p99, ms | Refusals | Nodes, cores | Laptops, cores |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 4b94e7e | 0 | 20 | 307\*, 1,163\*, 104 | 1,841\*, 3,416\*, 758 | 0, 0, 0 | 8 to 9 | 12 to 13 |
| c1901fa1 | 0 | 20 | 2,356\*, 708, 540 | 6,210\*, 2,446, 2,154 | 41,903\*, 23,746, 18,624 | 9 to 10 | 12 to 14 |
| 449b0649 | 10 | 10 | 1,603, 1,735, 1,299 | 3,368, 3,900, 3,337 | 6,924, 7,075, 6,821 | 13.3 | 14.1 to 14.3 |

Of the nodes' cores, the JIT compilers took 2 to 3 at 4b94e7e and 4 to 4.6 at c1901fa1. In the
runs that the host left alone, the commit that sheds was the slower one.

The last row is `./quillhouse faults --hot-characters 100000 --faults none,rack-loss`, with every
thread of the `laptops` processes reniced once they were at work. No core was idle, the load average
was 250 to 310, and the host took about half a core. The row has no control at `nice` 0 with the same
commit and length of round, so it does not show what the priority changed. Nor did the nodes have
processors of their own: the laptops' 1,850 threads still got 14 cores. And once a node has asked
for any gap, a laptop reports "the desk is busy" whenever an answer is 500 ms late by its own clock,
so a starved laptop can add to the count.

Every promise held in those three runs. In `rack-loss` the median save took 1.2 s, there were 6,782,
5,680 and 2,020 refusals, and copies matched after 2.2, 1.8 and 1.4 s. That does not clear the miss
of 14.7 s above, which had a larger hot story and laptops at the usual priority.

## On separate machines, with real power cuts

30 servers with TLS, and 4,200 laptops on 15 more machines. Each of those had its own stories, a hot
one of 200,000 characters among them, and its own record. The laptops also equivocated, typed into
one position together, were killed and went offline.

| Commit | Faults | Saved edits | Verdict |
| --- | --- | --: | --- |
| 1f364de | Power cuts of a node, of a rack, of every laptop and of every server; a pause; a one-way cut; a rack cut off for 62 s; the desk cut off; a wiped ZooKeeper host; a rolled-back disk; a node dead for 76 s | 2,916,658 | **SHUT_OUT and TRUE_SIGN_OFFS broken.** All else held, and copies matched within 2.6 s of every heal. |
| e2c654c | The first 160 s of the same, with the same seeds: power cuts of a node and of a rack, the pause and the one-way cut. Then the wiped ZooKeeper host. | 1,441,149 | Every promise held, within 2.2 s. |

- **Clocks.** These were the first revocations and embargoes on machines with clocks of their own.
  At least four revoked tokens stayed good, many new ones were turned down, and two items that the
  feed had listed were refused as still embargoed. We inferred the cause from the code and did not
  measure the clocks; with 250 ms of slack (e2c654c) none of 18,236 tries went wrong. At that commit
  no test on one machine covered it.
- The first run's cut of every server's power fell while only two of the 15 loads were still typing.
  The others had stopped up to six seconds before, and none was running when the servers came back.
- Its verdict took ten minutes, with one restart, because each load's nine wire systems read all
  26,630 sign-offs, a page of about 40 at a time.
- TWO_DISKS and HEALS are not checked in this mode.

At d9f7519 the power was cut again, on 9 servers with TLS and 1,000 laptops on 2 more machines: to
one rack, then twice to all servers, and then to all servers and the laptops' machines, whose loads
went on with `--resume`. Every promise held, and copies matched within 0.1 s. NOTHING_LOST had
44,806, 37,131, 12,686 and 12,515 cases in the four records, and LAPTOP_DISK had 19 in each of two.

## Smaller runs after the fixes

| Commit | Nodes, laptops | Rounds | Verdict |
| --- | --- | --- | --- |
| 497a4536 | 6, 100, beside other work at a load of up to 130 | All 40, seed 20270105, 5 s each | **OWN_SHARE broken** by 380 reports of "the desk is busy". **FIVE_SECONDS broken** in `long-merge`, at 5.8 s. All else held. |
| With delays no longer reported as refusals | 9, 1,312, on ten cores | `none`, `attack`, `long-merge`, `flood`, `saturation`, `rack-loss`, `desk-cut` | **FIVE_SECONDS broken** in `long-merge`, at 6.9 s, and in `flood`, at 16.4 s with the desk still typing. All else held. |
| The same | The same | `long-merge` with no `attack` before it | held: 1.8 s. At dde8ae29 it was 3.2 s. |
| The same | The same | `flood`, three times | **FIVE_SECONDS broken**: saved after 7.8 to 8.0 s |
| The same | 3, 48, with a hot story of 1,040,000 | `crowded-gap`, and `kill` before and after the story was full | held; the restarted home matched after 2.1 and 4.8 s |
| 965c1ed2 | 6, 100, three runs side by side on ten cores | 24 kinds between them | All held, but `flood` could not go on: its node [no longer fills](changed-tests.md#the-fault-run-under-load). |

## The third full-size run

At 64dff860 the run **failed, and did not finish**. It played 21 of its 40 rounds in 52 minutes, with 6.3 million saved
edits. No read, sign-off or page of the feed was wrong.

```sh
./quillhouse faults --hot-characters 100000 --seed 20270105 --minutes 67
```

The machine had 32 cores and 128 GB, and ran nothing else. But its host withheld 26% of the processors' time, the load average
was about 280, and a save took 2 s at the median before any fault.

**FIVE_SECONDS was broken in eight rounds**, and the last round never settled.

| Round | Hot story, characters typed | Last copy matched, s | Stories late |
| --- | --: | --: | --: |
| `balancer-cut` | 193,000 | 6.7 | 1 |
| `wiped-disk` | 710,000 | 8.7 | 1 |
| `rolling-restart` | 823,000 | 25.4 | 110 |
| `pause` | 839,000 | 10.4 | 41 |
| `rack-loss` | 844,000 | 18.1 | 434 |
| `rack-power-cut` | 923,000 | 24.4 | 91 |
| `lone-witness` | 932,000 | 36.7 | 699 |
| `desk-cut` | 949,000 | 24.2 | 425 |

The other twelve matched within 4 s. The long misses came once the hot story was large, when the machine was also at its fullest. We
did not find out how much of them is the product's.

**`cluster recover` took 485 s** in `two-disks-lost`, and the wire answered 503 for nearly all of that. The repair of the feed
read one story at a time. It now [reads many at once](../bugs/wire-scripts-and-backups/the-repair-kept-the-wire-closed-for-minutes.md), which has not been tried at this size.

**The run's own laptops ran out of heap** in `keeper-cuts`, with a hot story of over a million pieces. Three of the twelve processes
that host 350 laptops each logged `OutOfMemoryError`, and three laptops stopped answering. We killed all twelve to get a verdict. Its findings under SAME_TEXT,
NO_SILENT_LOSS and STAYS_UP are of those three laptops, each of which had one edit that was not yet saved. Those processes took 93 GB, so this
machine cannot give them much more.

**It could not have finished here in any case.** The laptops' folders and the record grew by 1.1 GB a minute, and 70 GB were free at the start.
We had just arranged to stop it between two rounds.

**The hot story's last text could not be read**, which is the one finding under NOTHING_LOST. By then we had let other work onto the machine,
and the last reads have two minutes between them. We do not know whether that was the cause. `inspect` gave the same 963,878 characters from
all three homes' disks. With that text added to the record, NOTHING_LOST held in all 8.4 million cases. A slow load could
[keep every retry at 503](../bugs/quotas/a-slow-load-was-dropped-before-each-retry.md), which is fixed since.

The 19 rounds that were not played include `power-cut`, `dead-node`, `attack`, `long-merge`, `flood` and `saturation`.

## Making it fit

Of the 1,350 laptops on the hot story, 1,050 are now light, and the record is compressed. The full size has not been tried since.

| Option for the watchers | Verdict |
| --- | --- |
| Light laptops inside the run's own process | Not built. The faults that kill every laptop would have needed a second way to do so. |
| Light laptops that start empty | Not built. After each blackout, 1,050 would download the whole story, where real ones go on from their disks. |
| **Processes of light laptops that speak the same JSON lines, each with one real replica on disk** | Built. The probe and the checker are unchanged. |

A light watcher reports the replica's hash only if it was itself sent the same steps with the same checksum. It reports its own time of change.
What is no longer checked on those 1,050 is the real client's own tree and disk, which 300 laptops on that story still exercise. Faults that kill one process pick a real one.

One run had 6 nodes and 900 laptops, 107 of them light, with seed 4101 on a machine at a load average of 60. Every promise held in `laptops-offline`, `blackout`,
`rack-loss`, `desk-cut`, `two-disks-lost`, `power-cut` and `forgery`. Copies matched within 2.3 s. The record took 20 MB, where it would have taken 84.
