# Witnesses end the stall after a reboot

A pledge counts only once a node outside the shard has fsynced how far the pledger's disk has got. A rebooted
home that both its witnesses clear then needs one fellow home, where it used to need both (R18).

## The problem

A snapshot that is restored in place looks like a reboot, so R16 had every rebooted home catch up with both others.
On six real nodes, a power cut after which one machine stayed dead left 32 of 60 stories saving nothing until
`--trust-copy`. So did one reboot while a fellow home was dead. No replacement began, since a shard moves only
while two homes are complete.

The three disks cannot do better. If A and C pledge an edit, C dies and A goes back, no living disk knows.

## The options

| Option | Result |
| --- | --- |
| Trust a rebooted disk | A single snapshot gives old text. It stays as `restoresSnapshots: never`. |
| Store pledged edits on other nodes | It helps only if one home is dead and another was really rolled back, which is two lost disks. It costs a second store. |
| Two homes fence off the third when they begin to pledge | Safe in a small model. But 1 to 14 keys in 100 need pledges with no fault, so the fence would nearly always be up, and then one death and one reboot stall. |
| Give up on late witnesses, and save anyway | Loses edits in that model. |
| Witnesses in the node's own rack | They would outlive any other rack. But a whole rack may be restored from snapshots, which the promises allow. |
| **Witnesses store only the disk's progress** | Chosen. One note covers every story in a write, and peers already kept that number. |

The first design had a *waiver*: a record on one witness, left when the other had been silent for 5 s, that the node would go on
unwitnessed. Changing the list needed a second rule. Here a waiver is only a change to the empty list. The list is on
the node's own disk, and the old list witnesses the change. A snapshot from before it is found out, and one from after it has no
witnesses to be cleared by. The same rule replaces a dead witness from its rack, so one dead node in thirty leaves no waiver.

## What it gains and costs

Six real nodes shared four busy cores, with 60 typists. Their folders came from 0.1.0. Each figure is one run.

| After a power cut | Seconds from the last node listening until every key was saved |
| --- | --: |
| One machine stays dead | 1.7 |
| One disk is empty | 4.6 |

Nine nodes took 40 keys a second for 12 s, with `restoresSnapshots: never`, which has no witnesses, and with the default. The machine was overloaded, so trust the ratios.

| Homes up | Witnesses | Save p50, ms | Save p99, ms | Fsyncs | Simulated p50, ms |
| --: | --- | --: | --: | --: | --: |
| 3 | No | 10.2 | 25.8 | 1,118 | 1.02 |
| 3 | Yes | 10.1 | 26.8 | 1,237 | 1.02 |
| 2 | No | 11.1 | 24.1 | 1,970 | 1.80 |
| 2 | Yes | 14.9 | 30.4 | 3,629 | 2.40 |

So a save by three votes pays nothing, and a pledged one takes a third longer. About 6% of the keys needed pledges with all homes up, which explains the extra fsyncs.
Asking one witness first would halve those, but a fellow home and a witness die together with their rack.

## What the model showed

`ProtocolModel` used to invent old disks. It now takes a real snapshot of one node in any state (`WitnessRules`).
These hold. Add `witnesses` to each, and `may_stall` to those that do not heal.

| `./quillhouse model …` | Millions of states | Also heals |
| --- | --: | --- |
| `read reboot dead_home` | 0.1 | Yes |
| `read reboot wipe rollback` | 0.4 | Yes |
| `read reboot snapshot_a` | 2.1 | Yes |
| `read move snapshot_a`, and likewise `snapshot_c` and `snapshot_d` | 1.0 to 1.3 | Not checked |
| `move wipe put_back deaf_newcomer` | 1.6 | Not checked |
| `forger rebase snapshot_a` | 5.2 | No |
| `new_witnesses snapshot_a` | 16.2 | Not checked |
| `cover move records snapshot_a` | 18.6 | Not checked |
| `forger move snapshot_a` | 28.0 | No |
| `forger guest snapshot_a` | 31.6 | No |
| `forger clone reboot snapshot_a` | 47.3 | No |

With a forger, a snapshot can leave two homes with rival pledges, and the third found old. That stalls, and gives no wrong answer.

Each of these removes one rule, and loses an edit or gives an old read: `unwitnessed_pledges`, `unwitnessed_moves`, `forget_the_replaced`,
`one_fellow_witnesses`, `one_witness_clears`, `noted_in_memory`, `blank_witness_clears`, `unwitnessed_change` and `change_while_unverified`,
which are in the suite. Three take minutes:

| Rule removed | With | Millions of states until it fails |
| --- | --- | --: |
| `any_only_source` | `read move wipe put_back deaf_newcomer` | 4.9 |
| `unwitnessed_objections` | `forger guest snapshot_a` | 8.2 |
| `unwitnessed_starts` | `forger guest snapshot_a reboot_b` | 36.7 |

Moves added two rules:

- A node must have a new placement witnessed before it claims anything under it. Otherwise its snapshot answers reads together
  with the replaced home. So that home must be among those that stand in for the witnesses.
- A cleared home may rely on a newcomer alone only if it had seen it complete. A second disk may have run in its place, unknown to its
  witnesses and to the newcomer. Passing on incarnations at second hand looked simpler, but is unsafe: it would overwrite a witness's
  memory before the old disk had been compared with it.

## Wrong guesses

- A newcomer's registration was expected to need a witness. It does not, since a home that may be old forgets that record when it gets in sync.
- Whether a final quarantine needs one is not settled. The model failed without that rule, and then failed with it too. It let a request to
  pledge reach a restored node, though the request rested on that node's lost vote. With that corrected it holds either way, without a guest.
  The rule stays, since it costs only a clone one round.
- Any node in another rack was first taken for a witness, since that is always safe. With four nodes, two deaths could then stop a
  shard whose three homes were all up. A node that shares every shard is no longer taken.
- A node first emptied its list whenever both witnesses were silent. A power cut that took the switches first would have left nobody with witnesses.
- A cleared home with a quarantine waited for a second source to show that its one source's steps were not saved. The simulator found that stall.
  Its own quarantine already shows it.
- A cleared home first kept its old completion record, so that a late peer could still void it. In 2 of 5,000 seeds a peer did, over a heartbeat, after the shard
  was whole and had lost another disk. That stalled it, though the home had lost nothing that counted. The record is now renewed. If a home and its witness are
  both snapshots, the third home's return therefore repairs it by anti-entropy, and not by a refill.
- A cleared home first waited for any third or former home that answered. One whose story did not load stalled it for good, in 3 of 170 runs of dense disputes. It now waits a second.
- A machine that has missed time is not cleared. Reverted with its memory, it goes on counting writes under the same incarnation, and could
  pass its witness's number. The same could hide a revert that is followed by a reboot before any peer is reached.

## Two questions from a reading of the code

A reader who compared docs/design.md with the source raised these. Neither was tried.

- `Voter.report` and `PledgeRound.tick` pass on a pledge before it is witnessed. We think that this is safe: it only makes another home pledge, or a read wait, and a save counts only pledges that were witnessed.
- `SourceRule.mayYetBeFoundOld` lets a cleared home be a source before both other homes have greeted it. R16 does not name that exception.
