# The independent check, after the last fixes

After the last fixes, somebody who wrote none of the product or its tests records what clients see
under faults, and checks that record against each promise. In this check every promise held in every
run.

It checks **1a04bef**, and **c0786e5**, the one later change to the product: a `digest` gives its
time only when asked. Each run was made once.

It predates [pledges](forged-ids.md) and the work on abuse. 34 of the 36 kinds of round got a
verdict at full size, and the slowest copy matched 3.3 s after the typing stopped. `keeper-cut-off`
and `none` were **not run**.

## Since then: a miss, and its fix

A third driver, again by somebody who wrote none of the product, ran 13 rounds with TLS on 6 nodes,
4,096 shards and 300 laptops. They shared 8 cores of a machine whose load was 34 to 48.

At 2f1acc3e **the five seconds were missed** after a folder was restored: 20 stories matched in 6.2
to 7.3 s. Laptops stayed with the restored home, which refused their edits while it was copying and
also said that it was busy. Such a home now sends them elsewhere. At 77107469, with the same seed,
that round matched in 2.1 s, the slowest in 2.6 s, and all 42 checks held over 418,183 edits.

That is one run of each, so it does not prove that the fix was the cause. The driver does not check
power loss, embargoes, browsers, clones with their memory, or promises 20 to 27.

## The fault run at full size

30 nodes and 4,200 laptops on one virtual machine of 32 cores, of which they kept 21 to 23 busy:
`faults --hot-characters 100000 --seconds 3 --faults …`.

| Run | Rounds, and the seconds until the last copy matched | Saved edits checked |
| --- | --- | --: |
| 1a04bef | `desk-cut` 2.2, `power-cut` 1.2, `rack-power-cut` 0.6; `laptops-power-cut`, `mixed`, `stuck-disk`, `long-merge` and `flood` 0.2 or less | 1,143,727 |
| 1a04bef, polled from 0.5 s as the old run did | `desk-cut` **3.3**, `power-cut` 2.1 | 148,661 |
| 1a04bef | `keeper-cuts` 0.1 | 1,813,771 |
| 1a04bef, `--tls --seconds 10` | `desk-cut` 2.6, `three-way-cut` 2.2, `node-cut` 1.0, `laptops-offline` 0.9, `kill` 0.8; `rack-loss`, `blackout`, `pause`, `old-witness`, `lone-witness`, `old-disk`, `wiped-disk`, `forgery`, `crowded-gap` and `laptops-killed` 0.5 or less | 1,218,831 |
| c0786e5 | `long-rack-cut` 0.9, `failed-disks` 0.8; `rolling-restart`, `one-way-cut`, `partial-cut`, `two-disks-lost`, `node-swapped`, `dead-node`, `failed-disk`, `back-to-front` and `laptops-restored` 0.5 or less | 1,425,092 |

- `flood` drew 1,930 refusals. `long-merge` killed its home with 6,094 of the 40,000 edits saved,
  and the rest took 2.8 s.
- In `keeper-cuts` the uncut nodes were in Helix for good after 9 to 14 s. The stuck disk's node
  left after 69 s, where the run allows 75.
- **Saves are slow on a machine this full.** The median was 232 ms in `stuck-disk` and 128 ms in
  `back-to-front`, where two homes are always well. The worst, 30 s, was in `old-witness`, which
  takes two away.
- The hot story had 100,000 characters, not the default 500,000, so `laptops-offline` made 8,000
  edits. The host withheld almost no processor, which flatters these times beside the last check's.

## A second driver

A throwaway load and checker, written for the last check from the commands, HTTP and JSON lines
alone, and extended for this one. It times the five seconds by its own polling. Nine nodes and about
110 laptops on 12 cores, 40 of them typing into one gap: kills, pauses of one home and of two, a
lost rack, wiped and rolled-back disks (also of the only witness that answers), killed and offline
laptops, a blackout with `inspect`, floods, and 40,000 offline edits merged with two million
characters while a home is killed. It cuts no packets.

| Commit | Rounds | Saved edits | Reads | Refusals, all retryable | Last copy seen to match | Verdict |
| --- | --: | --: | --: | --: | --: | --- |
| 1a04bef | 25 | 161,135 | 6,190 | 1,813 | 0.48 s | held |
| c0786e5 | 13 | 96,658 | 2,964 | none drawn | 0.13 s | held |

Its checker caught each of five doctored records: a lost letter, a shredded run, a stale read, an
edit on one disk, and a copy that lies about when it changed.

## What is promised, and what holds a record against it

Numbers are those of [promises.md](../../docs/promises.md).

| Promise | The fault run's checker | Second driver |
| --- | --- | --- |
| A saved edit is on two disks (1) and survives (2) | Yes. It inspects as many stories as there are nodes. | Yes |
| No silent loss (3); exactly once (4); a laptop's disk (5) | Yes | Yes, without equivocation or power cuts |
| The same bytes (6) | Yes, by digests | Yes |
| Within five seconds (7) | Every copy, by the time that its holder reports. The clock starts when all nodes are ready and the last typist has stopped. | Yes, by polling, from the same start |
| Exact deletes (8); the right place (9); whole runs (10) | Yes, from what each laptop reports that it saw | The same |
| Own edits (11); fresh reads (12) | Yes | Yes, but not a first open |
| Watchers' events (13); running (14); healing (15) | Yes; events on a sample of laptops | Only that no process dies |
| Overload is delay or a retryable refusal (3, 17) | Yes, in `flood`, which fails if it draws none | Yes |
| 40,000 offline edits against two million characters | Yes, in `long-merge`, but with two minutes to match | Yes, within the five seconds |
| Sign-offs, the feed, fields, `put`, revocation (18 to 22) | Yes, but no withdrawal under embargo | No |
| Roles and TLS (16), other bounds (17), sign-in (23), backup (24), search (25), the editor | **No.** Only tests with no desk's load. | No |

**Nothing checks:** a restore that is interrupted; an upgrade between builds; that alerts fire; the
systemd sandbox; torn writes on real disks; a real screen reader; any browser but Chromium; a flood
of edits that must be held back, on real processes; and 150 typists in two million characters under
faults with every character followed.

## The new way of timing five seconds (fbd31b8)

A fault run failed, and then the run was changed, so this needs a second reader. It used to poll
from half a second after the typing stopped. Now it looks after five, and asks each copy when it
last changed.

- **The old run was wrong as a test.** It could pass with 96% of the stories unseen. The new one
  times every copy, and still fails on any difference that it sees late.
- **But the change also took load away**, and the old misses were true of the machine as it was
  loaded then. So a pass of the new run could not alone show that they are fixed. The second row of
  the first table puts the polling back (two constants in `ConvergenceProbe`) and keeps the exact
  times. Polling cost about a second, and **the promise held with it**. On that evidence the change
  is sound.
- **A late copy slips through only if its holder understates the time**, naming one after the
  story's last edit, and has caught up before it is looked at. Every path by which a node's or a
  laptop's text changes notes the time, and the time is read after the text. The second driver
  polled 20 copies ten times a second throughout its faults: in 74,414 changes that it saw, no
  holder gave too early a time. A path added later without that note would be caught only sometimes.

## Other changed tests, read again

| Change | Verdict |
| --- | --- |
| `RejoinPolicyTest` (b57f1e0) | Stricter. Two expectations changed, and both keep an emptied member out where it was let in. It now waits for as long as another lags, and no test bounds that. |
| The allowance for a lost vote (85ef286) | Much stricter: one story and one forger, not any lost disk in the run, and with a cap. |
| The same (f8844b3) | **Looser than 85ef286, after a seed failed.** It allows for a home that restarts before it is complete, and counts contents offered, not stored. It is still far narrower than before either, and touches only a forger's text and those shown it. But that case is a **stated limit, not a fix**. |
| One dial again (16af2a9) | Stricter on the count. The clock is held while the tab starts, so the start's own timing is left to `failover.test.ts`. |
| `LaptopFailsOverTest` (bad83f3); `PublicPortTest` (d0b72b9, 38263b5, 8900388, 8c4e422, 1a04bef) | They only add cases, and those for the port run both on and off the core thread. None asserts the limit of 16 unauthenticated callers on the core's loop. |
| `flood`, `long-merge`, `stuck-disk` (169ae7d) | New, and they loosen nothing. If its kill comes too late, `long-merge` prints `NOT TESTED` and does not fail. `stuck-disk` takes the node's log for its leaving Helix. |
| `ConvergenceTest`, `CausalIndexTest`, `ReplicaTest`, `FanOutDelayTest`, `VersionedTextTest`, `RareMovesTest`, `CommandsTest` | As strict. They follow renamed code, and drop only assertions on methods that were removed. |

## Earlier checks

The first was [of a75ed88](../runs/fault-runs.md#the-first-independent-check). The second, of 1f364de, got a
verdict for 29 of 33 kinds at full size. Nothing was lost and no answer was wrong, but **the five
seconds were missed** for 31 stories: copies differed 5.8 s after `desk-cut` and 5.0 s after
`power-cut`, on a host that withheld a tenth of the processor. It saw as few as 4% of the stories in
time, `keeper-cuts` did not finish, and no flood drew a refusal. It also found the allowance for a
lost vote too wide and without a cap, and that the suite's fault and crash tests do not use the
compiler that ships. [healing.md](healing.md) and [simulator.md](simulator.md) say what was done
about the five seconds and the allowance.
