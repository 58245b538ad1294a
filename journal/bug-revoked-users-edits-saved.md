# A revoked user's edits are saved through a node that has not heard

**How it showed.** A node is down during `revoke`, and returns while it can reach no other. The
user's laptop sends it an edit. When the node reaches the others it ends that connection, but the
edit is saved.

**Cause.** A home writes and votes for an edit while it is alone. An edit does not say which token
sent it, and a vote cannot be taken back.

**Fix.** A node takes a laptop's edits only if a node in another rack has answered a ping of the last
2 s. Revocations travel ahead of such answers. The time counts from the ping and not from the answer,
which may have lain in a socket during a pause. If a node does not confirm, `revoke` lasts 3 s, so
that this time has run out. The refusal is retryable, and the edits stay on the laptop.

The simulator's nodes know of a revocation at once, so its random runs leave this rule off, and still
give lone nodes edits. `UnawareNodeTest` turns it on.

**Failed attempt.** The first used the test of `/ready`, which does not count a pause, and was undone
because two tests staged their disputes through a lone node.

**Tests.** `RevocationTest.aNodeThatWasAwayTakesNoEditsFromARevokedUser` and `UnawareNodeTest`.

**Cost.** A laptop that may use only a cut-off node is refused, where it waited, and offers again up to
a second after the heal. So is any laptop while all pings to other racks take about 2 s. `revoke`
takes a second longer while a node is down. Speed was not measured.
