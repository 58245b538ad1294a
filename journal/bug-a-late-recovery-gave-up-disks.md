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

**Limits.** Stopping a command takes back nothing that a node took in time. So a home that has begun a rebuild finishes it
when its sources answer, unless it is restarted. A machine whose time of day stood still while it was suspended has only
the hanging up to go by.
