# Passive homes

A home where nobody has a story open only checks, logs and votes for its edits. It subscribes to no
other home, is told once a second what was saved, and follows the others again as soon as anything
is out of the ordinary.

## The problem

With three fsynced copies we held about as many laptops for each busy core as Hocuspocus does with
one, and the target is twice. A profile of a saturated node was flat, and about half of its core
thread went on the other homes' messages.

Most stories have all their laptops on one home ([steering](steering.md)). Yet all three homes
subscribed to each other, so one key was 14 messages between nodes: 2 forwards, 6 votes, and 6
streamed copies of an edit that every receiver had. Only the forwards and two of the votes had
anybody waiting for them. The rest were already deferred to share packets, but each was still
encoded, decoded and looked up in a story that was not in the processor's cache.

## Options

1. **Keep the subscriptions, and mute them** while `Pace` says that nobody waits. Reasoned only. A
   stream must have no gaps, so a muted one needs a buffer or a second kind of catching up.
2. **Keep only the log, and build the replica on demand.** Reasoned only. The home could not check
   that what an edit needs is saved (R6) or is a character (R3), and its vote would mean less.
3. **Do not subscribe at all.** A story could already be in memory without following its homes, when
   only other homes had it open. So this needs no new state in the protocol, and one new message.

We chose 3. The home that forwards sends `TellSaved` each second, with a count and a checksum for
each author. It also sends one ahead of any edit that is not a plain continuation, or the passive
home would have to hold that edit (R6).

## Why the rules still hold

- **R5.** The votes are the same. A notice saves steps only if their checksum matches, so it does
  what the same steps in the sender's stream would have done. That is the model's step "is streamed
  what a peer has saved", which may come at any time or never. So the model is unchanged.
- **R6.** A passive home admits edits by the same code.
- **R10.** Its reports list the steps that it has not heard to be saved, and a read waits for those.
  The probe wakes the home, as it always woke one that had loaded unsaved steps from its log.
- **Five seconds.** Nothing relies on a notice. A home wakes if an edit is held or disputed, if a
  notice names steps that it lacks, if the sender's subscription ends, or if steps stay unsaved for
  2 s. Anti-entropy finds an edit that reached only one home within a second, and its probe wakes
  that home.

The price is paid after a failure. The first open on a passive home finds up to a second of typing
that it does not know to be saved, and waits for one round of pledges.

The simulator needed no new fault: its laptops often share a home, and `SimulationTest` now fails if
no passive home ever wakes.

## What we measured

**The target of twice Hocuspocus is missed: we are still a little below it.** We ran `capacity` at
fixed loads with TLS, on three servers of 4 cores with 2 GB heaps, in turn with f59efc48. "After" is
that commit with 2e3bc9b7 and two small savings (ea2cd71a, ab339c03). CPU is the sum over the three
nodes, read from the kernel for 10 s. The [results](../../trials/results/passive-homes) had their commit
and machines filled in afterwards.

| Laptops | Code | Core thread, µs a key | All threads, µs a key | Seen p99, ms | Laptops a busy core |
| --: | --- | --: | --: | --: | --: |
| 3,750 | After | 144 | 282 | | |
| 3,750 | Before | 158 | 291 | 94 | 1,128 |
| 3,750 | After | 138 | 270 | 56 | 1,238 |
| 3,750 | Before | 162 | 289 | 39 | 1,140 |
| 3,750 | After | 138 | 262 | 38 | 1,218 |
| 5,000 | After | 126 | 253 | | |
| 5,000 | Before | 146 | 257 | 223 | not held |
| 5,000 | After | 118 | 243 | | |
| 5,000 | Before | 129 | 246 | 45 | 1,344 |
| 5,000 | After | 119 | 245 | | |

Our script stopped the runs with empty cells before they had checked their answers or reported. A
third run of the old code at 3,750 never began. Hocuspocus, on the load machines, without TLS and
with one copy, held 1,000 laptops on 0.74 cores (1,351 a core, p99 35 ms) and not 1,250. Each of its
loads ran once.

So the core thread saves about 12%, and the whole node 2 to 7%. With the default heap of 512 MB, one
earlier run of each showed no gain in all (4.15 cores before; 4.62 and 4.15 after), and the collector
took a fifth or more of a node.

We had guessed 1.5 to 2 times. Three nodes in one thread, with no sockets and two typists in each
story, did fall from 26 events a key to 14, from 23 KB allocated to 13, and from 149-164 µs to
109-121 on a busy machine. The small savings were about 6% of that time, near its noise. But the
messages that went were the cheap ones, which already shared packets. On real machines half of a
node's CPU is outside the core thread, in TLS, laptops' sockets and RocksDB. A quarter of that thread
is its own sockets and wake-ups, and no method of ours takes more than 3%.

These figures are older than laptops' standby connections, which can keep a second home active. We
have not measured the two together.

## Asking for pledges sooner

We also tried shorter waits for the third vote, changing the rule every 300 ms in one run of 750
laptops, with about 14,000 keys for each. Times are on the node, and the range is over the three.

| Wait | Save p99, ms | Keys with a round of pledges, % |
| --- | --: | --: |
| 200 ms | 25-32 | 0 |
| `ThirdVoteTimeout`, as shipped | 18-28 | 19 |
| The median time of two votes | 16-24 | 38 |
| 1 ms | 14-18 | 62 |
| None | 13-17 | 95 |

The second vote came at a p99 of 8 to 12 ms. A wait of 1 ms gains 2 to 10 ms, for three times the
rounds, each with a second fsync on every home. One run at a light load does not justify that, so
the wait is unchanged. The trial's code was not kept.
