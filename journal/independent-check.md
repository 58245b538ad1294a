# The independent check, after the last fixes

By someone who wrote none of the product or its tests. It repeats [the check of a75ed88](fault-runs.md#an-independent-check-of-a75ed88).

The commit checked is **1f364de**. Each run was made once. No saved edit was lost and no answer was wrong. **The five seconds were missed at full size.** [healing.md](healing.md) says what was done about that afterwards.
Product code changed afterwards, in `sync/node` and two routes; the runs at full size do not cover that.

## The fault run at full size

30 nodes and 4,200 laptops on one virtual machine of 32 cores, without TLS: `faults --hot-characters 100000 --seconds 3 --faults …`. 29 of the 33 kinds got a verdict.

| Faults | Saved edits checked | Verdict |
| --- | --: | --- |
| `kill`, `pause`, `rack-loss`, `blackout`, `failed-disks`, `back-to-front`, `forgery`, `crowded-gap`, `laptops-offline`, `dead-node`, `node-swapped`, `wiped-disk`, `old-disk`, `lone-witness`, `old-witness`, `two-disks-lost`, `failed-disk`, `rolling-restart`, `laptops-killed`, `laptops-restored` | 1,816,897 | held |
| `none` | 60,490 | held |
| `node-cut`, `keeper-cut-off`, `long-rack-cut`, `desk-cut`, `one-way-cut`, `partial-cut`, `three-way-cut`, `power-cut` | 2,080,079 | **FIVE_SECONDS broken** for 31 stories; all else held |
| `keeper-cuts` | | **No verdict**: stopped at 574 s, in the seventh of its ten cuts, with no incident until then |
| `rack-power-cut`, `laptops-power-cut`, `mixed` | | **Not run**, for want of time |

- **The miss.** The verdict prints eight cases, all after `desk-cut`: a few laptops of each story still differed 5.0 to 5.8 s into the quiet. Some of the 31 may be from `power-cut`.
  The machine was short of processor: that run kept 22 cores busy on average, its host withheld a tenth of their time, and with only one node cut off the median save took 2 s.
  So 4,200 laptops reconnecting on the nodes' own cores may be the cause. That is a guess, and the record was not kept.
- **Where it held, the five seconds are not always proved**, since the run could not look at every story in time. Rounds that are not in this table were seen to match by 4.8 s.

| Round | Last seen to differ, s | All seen to match by, s | Stories seen to match by 5 s |
| --- | --: | --: | --: |
| `desk-cut` | **5.8** | 8.5 | 8% |
| `power-cut` | **5.0** | 13.4 | 4% |
| `keeper-cut-off` | 3.1 | 8.5 | 16% |
| `old-witness`; `lone-witness` | 3.0; 3.0 | 7.9; 6.9 | 26%; 42% |
| `long-rack-cut` | 2.0 | 6.8 | 32% |
| `three-way-cut`; `node-cut` | 3.4; 3.0 | 6.1; 5.5 | 47%; 70% |
| `failed-disks` | 3.0 | 5.9 | 56% |

- **Slow, within its limits.** `keeper-cut-off` took 434 s, and its worst save 20 s. In `keeper-cuts` the uncut nodes took 20 to 54 s to be in Helix for good, where the run allows 60.
- With a hot story of 100,000 characters, `laptops-offline` makes 8,000 edits and not 40,000. Nothing here had TLS, or the default 500,000.

## A second driver

Nine nodes and 110 laptops, on 16 cores of a shared machine, with the shipped options. Two runs, of 25 rounds each: kills, pauses of one home and of two, a lost rack, wiped and rolled-back
disks (also of the only witness that answers), killed and offline laptops, and a blackout with `inspect`. About 40 people typed into one gap throughout. Each run also merged 40,000 offline edits
with two million characters while a home was killed, and twice had twelve laptops paste 9 million characters each while a node, or two racks, were paused.

**All held**: 307,697 saved edits and 11,513 reads. Copies matched within 1.3 s of every round. No flood drew a refusal, so that half of the overload promise was **not exercised**.

One more run, of 13 rounds, was on 1ca442a, which has the later changes. All held: 100,414 saved edits, and copies matched within 0.4 s.

A rehearsal on cb5f7b0, with the same product code, reported one split run. The checker was wrong: the two million characters had been put, on purpose, inside a paste that their author had seen.
That one paste is now exempt from them. The checker caught each of four doctored records: a lost letter, a shredded run, an old read and an edit on one disk.

## What is promised, and what holds a record against it

Numbers are those of [promises.md](../docs/promises.md). "Second driver" is a throwaway load and checker, written for this check from the commands, HTTP and JSON lines alone.

| Promise | The fault run's checker | Second driver |
| --- | --- | --- |
| A saved edit is on two disks (1) and survives (2) | Yes. It inspects as many stories as there are nodes. | Yes |
| No silent loss (3); exactly once (4); a laptop's disk (5) | Yes | Yes, without forgery or power cuts |
| The same bytes (6) | Yes, by digests | Yes |
| Within five seconds (7) | **In part.** It fails only on a difference seen at 5 s or later, and its count of cases includes copies that it first saw after that. The clock starts at `/ready`. | Yes, from `/ready` too |
| Exact deletes (8); the right place (9) | Yes. The selection is the one that the laptop reports. | The same |
| Whole runs (10) | Yes, where the record proves that the intruder had not seen the letter | Yes |
| Own edits (11); fresh reads (12) | Yes | Yes, but not a first open |
| Watchers' events (13); running (14); healing (15) | Yes; events on a sample of laptops | Only that no process dies |
| Overload is delay or a retryable refusal (3, 17) | **No**: it never overloads a node | Only delay |
| 40,000 offline edits against two million characters | **No**: its hot story is at most 500,000, and no node fails meanwhile | Yes, with a home killed in the merge |
| Sign-offs, the feed, fields, `put`, revocation (18 to 22) | Yes, but no withdrawal under embargo | No |
| Roles and TLS (16), bounds (17), sign-in (23), backup (24), search (25), the editor | **No.** Only tests with no desk's load. | No |

**Nothing checks:** a restore that is interrupted; an upgrade between builds; that alerts fire; the systemd sandbox; torn writes on real disks; a real screen reader; any browser but Chromium;
and 150 typists in two million characters under faults with every character followed.

## Changed tests, read again

| Change | Verdict |
| --- | --- |
| `LostVotes.passOrExplain` (c4d461f) | As strict: the same two comparisons, now counted. The count has **no cap**. |
| A laptop stranded "in doubt" (c4d461f) | Stricter, and still **wider than the design**: any disk lost earlier in the run allows it, not only one of that story's homes during the dispute. |
| The simulator's other changes (11b07b3, 5c30ee0, dc7b4a4, f9f7df9) | They only add staged cases, and loosen nothing. One (5c30ee0) pins a limit, and does not mend it. |
| More tests on C1 alone (0d9e8e7) | The same assertions and limits. But the suite's fault run, like its crash tests, does not use the compiler that ships; only runs by hand do. |
| Trials make their own tokens (d816fe4) | As strict, with the command's own code. `CommandsTest` and the browser tests still run `token`. The fault run is no longer quite a black box. |
| `ConvergenceTest` (a0383f6) | Sound. It drops the order of sign-offs, whose reader was removed; it now holds their set against what was made, and adds the order of field changes. |
| `replica.test.ts`, steps for bursts (6aa557b) | Stricter: vector clocks for the first and last step of every edit, where it had only stamped edits. Steps inside an edit are not tried. |
| `ScriptsTest` (198ea3b) | As strict about the text, and adds six tries at once. It no longer shows that a repeat *finishes* an earlier try, since the refused one leaves nothing; EXACT_PUTS kills tries for that. |
