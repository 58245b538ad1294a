# A model of the rules

Beside the simulator we keep a small model of the replication rules, in Java, and explore every one
of its states. Its small scenarios run in the suite, with each rule taken out in turn to show that
it can fail.

## The problem

The simulator runs the real code, but only samples its behaviours, and only those that its fault
injector was written to cause. It passed 102,000 seeds on code in which one wiped disk could give a
stale read. That takes several partitions in one particular order. A first model of one id in one
shard found it, and [a stale vote](stale-words.md), within 151,000 states.

## The options

| Option | Verdict |
| --- | --- |
| More seeds | The fault injector could not cause the stale vote at all, however many were run. |
| Explore the real code exhaustively | Reasoned: timers, connections and 256 shards leave far too many states. |
| TLA+ and TLC | Not tried. It is the usual tool, and shorter to write. It would add a language and a tool to the build. |
| **A breadth-first explorer of our own** | About 200 lines beside the rules, built and run like everything else. Each counterexample is a shortest one. |

The first model was one dense file that also held the older rules. We rewrote it to be read. In four
scenarios that the rewrite left alone the two have exactly the same number of states, which is our
evidence that it changed nothing by accident.

## Results

`./quillhouse model` takes about ten minutes on one core. Restarts, pauses, cuts and delays are
unlimited in every scenario. "Holds" means that one content at most is shown, that a read has it,
that it stays on a disk, and that the shard can heal from every state with no operator.

| Scenario | States | Verdict |
| --- | --: | --- |
| Read, two lost disks in turn | 225,984 | holds |
| The same, with a move | 1,577,340 | holds |
| Read, a guest, a lost disk | 7,465,086 | holds |
| Read, a move, a disk that is put back | 4,825,787 | holds, if the newcomer has heard of its replacement |
| A forger, two lost disks in turn | 3,143,304 | holds |
| A forger, a move, a lost disk | 14,455,868 | holds |
| A forger, a guest, a lost disk | 13,813,385 | holds |
| A forger, a move and a move back, a rebase | 9,664,905 | holds |
| The same with a lost disk (25 minutes, and not run by `./quillhouse model`) | 95,558,113 | No wrong answer, but the shard can need an operator |
| Read, a move and a move back, a lost disk | 7,542,148 | No wrong answer, but the shard can need an operator |

With `records`, the old homes record how far a newcomer has got (R13). These two take minutes, were run
without the check for healing, and are not run by `./quillhouse model`.

| Scenario | States | Verdict |
| --- | --: | --- |
| `move move_back records wipe` | 15,810,899 | No wrong answer |
| `move records reboot rollback` | 32,356,416 | No wrong answer |

A reviewer ran these with a forger, and with a rejoining node's [waiver](../bugs/replication/rejoining-with-a-quarantine-stalls.md).
The explorer was a throwaway one, on several threads and with no check for healing. It kept only a 64-bit hash
of each state, and took states for one if they differ only by swapping A and B, or X and Y. The first three ran
before the fix that the last one led to. In the last, D reboots at any time, and A, B and C only together, after the move.

| Scenario | States | Verdict |
| --- | --: | --- |
| `forger move move_back records wipe rebase` | 345,443,148 | No wrong answer |
| `forger clone move move_back records rebase` | 80,845,974 | No wrong answer |
| `forger move records wipe rollback` | 28,335,981 | No wrong answer |
| `forger move records reboot rollback` | 123,699,263 | [Lost saved steps in two ways](../bugs/replication/a-snapshot-took-a-rival-from-a-former-home.md), and no wrong answer after the fix |

| Taken out | What it finds |
| --- | --- |
| Pledges (R5) | What was shown is on no disk |
| News of a restart (R15) | A stale read, in 19 steps |
| Each part of [the rule for a home that is copying](disputes.md#one-rule-for-a-home-that-is-copying) (R5) | What was shown is on no disk, is missing from a read, or is saved twice |
| The seal (R16) | What was shown is on one disk; with a forger, on none |
| The seal, with `restoresSnapshots` on | No wrong answer, but the shard can need an operator |

The second scenario had not been tried before the rewrite, and it failed, in 21 steps: [a copied
folder combined two homes' reports from different times](copied-folders.md#wrong-turns). No seed had
shown that.

## What it does not show

- Nothing but review ties it to the code. Its counterexamples for lost and rolled-back disks are
  therefore also staged on the real code, in the simulator's world.
- It has one step of one author, and no ZooKeeper or rival placements. A guest and a move are never
  explored together. The only second move is the slot going back, so there is no third node for it.
- It has no rounds of anti-entropy. `trust_digests` shows what trusting an equal digest would do, but
  not that the code compares the right stories instead.
- An old disk comes back without its pledges. `StalePledgeTest` stages one that has them.
- The three final quarantines of a rebase hold at one moment. The code collects them over time.
- A disk that is put back with its seal is explored only as the second of two losses.
- A home that is copying sees at once what its other source has. The code goes by that source's last
  report, and by the steps that it has offered.
- "Can heal" is not "will heal". The five seconds are for the simulator and the fault run.
