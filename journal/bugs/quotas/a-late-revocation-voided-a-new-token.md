# A paused node repeated a revocation, and voided the new token

**How it showed.** A tester paused the first node, ran `revoke`, which succeeded through the second, and issued a new token.
When the first node went on, every node refused the new token. By reading, a late archiving could likewise replace
the successor that `archive --again` had chosen.

**Cause.** The abandoned request waited in the paused node's socket, and a node dated an order by when it handled it.

**Fix.** The commands ask one node for the time (`/api/clock`), and every attempt names that time (`OrderTime`). So all
attempts are one order, whenever they arrive. We did not use the operator's own clock: a slow one would spare tokens
that should be void.

**Tests.** `RevocationTest.aRevocationThatAPausedNodeHandlesLateVoidsNoLaterToken`, and
`anOrderThatArrivesLateUndoesNothingThatCameAfterIt`.

**Cost.** One more request for each order, and a new route, which these commands need.
