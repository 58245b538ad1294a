# A refill is covered after its first round

A home that is being refilled has the other two catch up with each other, and records that they have. From then on it counts as
a restored folder, so either of them can reboot without waiting for the refill to end (R19).

## The problem

On three real nodes with 30,000 stories, one rebooted while another was being refilled. Every node was up, yet 20 of 20 unopened stories got no answer
until `--trust-copy`. Each of the two waited for the other. Three nodes have no [witnesses](witnesses.md), and a refill can take minutes.

## The options

| Option | Result |
| --- | --- |
| Trust the rebooted home during a refill | No stall at any moment. But a wipe and a snapshot together then lose an edit silently. |
| Refill faster | It shortens the window, and is wanted anyway. |
| **Cover the refill** | Chosen. Only what the lost disk shared with *one* other home is at risk, and one round each way puts that on both. |

## What it gains

In the same scene, 1,023 of 1,024 shards were covered when the first 500 stories had been copied. Sixty typists' keys were all saved 0.4 s after the rebooted
node listened. It was in sync for every shard after 4.1 s, while 936 were still being refilled. That is one run, on four busy cores.

It costs each shard one more round each way, a snapshot of each open story on the two homes, and one restart of its first round.

## What the model showed

With one disk fault the rebooted home is current, and any rule is safe. So the scenarios wipe B *and* restore a snapshot of A, and demand that no loss is silent.
`forger cover wipe snapshot_a at_once may_stall` holds in 27.5 million states. `forger cover reboot wipe rollback witnesses rebase may_stall` holds in 9.5 million.

| Rule removed | Millions of states until an edit is lost silently |
| --- | --: |
| `cover_one_way`, with no forger | 1.1 |
| `cover_without_pledges` | 21.1 |
| `cover_forgets_saved` | 25.9 |

The last rule was not in the first design. A home that is in sync only logs what it learns to be saved, and after a restart that is a plain vote, which an objection can undo.

With moves, `read cover move wipe reboot_b may_stall` holds in 4.8 million states, and `read cover move reboot may_stall` in 5.4 million.
Covers with both moves and a forger have only been simulated. `cover_before_the_news` and `cover_stale_pledges` remove two more rules, and have not been run.
