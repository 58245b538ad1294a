# A revoked user's edits are saved through a node that has not heard

**How it showed.** A node is down during `revoke`, and returns while it can reach no other. The
user's laptop sends it an edit. When the node reaches the others it ends that connection, but the
edit is saved.

**Cause.** A home writes and votes for an edit while it is alone. An edit does not say which token
sent it, and a vote cannot be taken back.

**Fix.** A node takes a laptop's edits only if a node in another rack has answered a ping from at most
2 s before they came. Revocations travel ahead of such answers. The time counts from the ping and not from the answer,
which may have lain in a socket during a pause. If a node does not confirm, `revoke` lasts 3 s, so
that this time has run out. Until then an offer waits in memory, and goes with its connection.

The simulator's random runs have this rule. Its scripted scenes do not, so that they need not give a
cut-off node its edits within 2 s.

**Failed attempts.** The first used the test of `/ready`, which does not count a pause, and was undone
because two tests staged their disputes through a lone node. The second
[refused the offer](a-slow-node-refused-honest-edits.md).

**Tests.** `RevocationTest.aNodeThatWasAwayTakesNoEditsFromARevokedUser` and `UnawareNodeTest`.

**Cost.** A node that has been cut off for 2 s writes no more edits, so they are only on their laptops
until the heal. They could not be saved anyway. While all pings to other racks take over 2 s, a save
takes that much longer. `revoke` takes a second longer while a node is down. Speed was not measured.
