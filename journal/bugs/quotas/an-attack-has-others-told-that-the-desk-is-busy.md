# An attack has others told that the desk is busy

This is still open. Nobody is refused, and promise 17 allows slower saves. But it fails the fault run's OWN_SHARE, which we left as strict as it was.

**Found by** a developer, in [a small fault run](../../runs/restarts-in-0.3.0.md#attack-long-merge-and-flood-at-43e4d4a9) on eight cores, with two such notices in 12,550 edits.

**How it shows.** We ran that command twice on four cores, the second time with `none` first.

| Round | Edits | Notices | Refusals | Slowest save, ms |
| --- | --: | --: | --: | --: |
| `attack` | 15,568 | 39 | 0 | 1,006 |
| `none` | 1,806 | 3 | 0 | 756 |
| `attack` | 16,971 | 58 | 0 | 1,650 |

**The cause.** A laptop gives the notice when a busy node keeps a key for 500 ms. Most came in two bursts of about two seconds.
One was in `kept-versions`, with 27 and 29 notices. It writes a large story, and then opens it 40 times with a version of 80,000 authors.
The other came at the end of `unread-edits`, which has three pastes of 900 KB sent to 300 connections that do not read.

Each attack runs on three nodes at once, and the attacker, the six nodes and all laptops share the cores. So a node that keeps one user to a share of its own time can still be short of a processor.
We took no profile, and did not run it with a core for each node. So we have not ruled out one long turn of a node's core.

**The test.** The round itself, which needs full processors. `CostlyMessagesTest` shows one user making a node call itself busy, and is expected to fail. [One attempt](../../unfinished/resting-after-a-costly-message.md) gained nothing clear.
