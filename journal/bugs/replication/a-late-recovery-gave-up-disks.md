# A command that had been given up was carried out later

Each POST of `quillhouse cluster` now names the time by its node's own clock, and the node refuses it 5 s after that.
That is no later than the command gives the request up.

**How it showed.** By reading, and then staged with real nodes, behind a proxy that held a request back as a paused node
or a bad network would. All three were carried out after their command had ended:

| Command | What happened later |
| --- | --- |
| `cluster recover` | Two empty disks were rebuilt from the third, though the operator might have found an old one meanwhile. |
| `cluster recover --trust-copy`, which had failed | A copied folder was trusted, so it could give old text. |
| `cluster retire` | The node began to retire, which cannot be undone. |

**Cause.** Nothing in these requests said how old they were.

**Fix.** The command reads `/api/clock` of the very node that it is about to ask, so no two clocks are compared. The node
looks at the time at the last moment: on the core's thread, or under the roster's lock. It also refuses if it knows
that the caller has hung up.

A recovery must arrive within the 5 s, and then has until 20 s. Our first version allowed it only the 5 s. A tester saw that
it could then never finish while a node was down, since announcing a rebuild takes 7 s. `SilentFormerHomeTest` has that case.

**Tests.** `LateCommandsTest`, one for each row.

**Cost.** One more request for each POST. A node that is too slow to begin within 5 s now does nothing, and `recover` and
`retire` ask it again. A request by hand that has no `at` is dated when it arrives.

**Limits.** A machine whose time of day stood still while it was suspended has only the hanging up to go by.

## A rebuild went on after its command was stopped

**How it showed.** By reading, and then staged with real nodes. Two empty homes accepted the order while the third was down.
The operator stopped the command. When the third came back, they were rebuilt from it, and the old disks were given up.

**Cause.** A home kept the order until it was complete or restarted.

**Fix.** A command that gets Ctrl-C or SIGTERM, or fails, tells the nodes to stop (`/api/cluster/stop-recovery`). They then also
refuse its requests that are still under way. For one that is killed or cut off, an order is a lease of 30 s, which the command
renews in each round (`RecoveryLeases`). A home takes the order back as a restart would: it forgets its proofs, and keeps what
it has copied.

The command now asks all nodes at once. One after another, at 5 s each while a node is silent, the first lease could have run
out before its renewal. A node takes one such request at a time, so that a repeat does not announce a second rebuild.

**Tests.** `StoppedRecoveryTest` with real nodes, `RecoveryLeasesTest` for the lease,
`RecoverDuringMoveTest.aRebuildThatWasStopped…` and `OldDisksTest.twoRestoredHomesWaitAgain…`.

**Cost.** The command must run until the rebuild is over. If its terminal is closed, the unfinished shards answer 503 until it
is run again. A request by hand must be repeated too.

**Limits.** What was done before the stop stays done: a shard that is rebuilt, and a story that did not load and was moved aside.
After `kill -9`, a node goes on for 30 s from the last order that it carried out, which may itself have taken 20 s.
A node of an earlier build goes on until it is restarted.

**The last words misled.** A tester of this fix pressed Ctrl-C at "0 of 64 shards rebuilt", and was told that the others wait. All 64
were rebuilt. The next run found nothing to do, so neither said to repeat revocations and archivings. A command that is stopped now
says that, and that its count may be behind (`StoppedRecoveryTest`). It does not name the successors that are gone.
