# A node that was only slow refused honest edits

An offer now waits for news from another rack, where it was refused.

**How it showed.** In the simulator, a node that woke from a pause of 2 s refused an honest key. With
2.4 s between a ping and its answer, as behind a large copy, no edit was ever saved. So whoever could
slow a node could have others refused, against promise 17.

**Cause.** The [fix for revoked users](revoked-users-edits-saved.md) refused an offer unless the
node's news was under 2 s old at that moment. On a slow link it never is.

**Fix.** `WaitingOffers` keeps the offer until a ping from 2 s before it came has been answered. That
is as safe, and always happens. A node that reaches no other rack also tells the laptop to go elsewhere.

**Tests.** `UnawareNodeTest.nobodyIsRefusedByANodeThatWasOnlySlow`,
`editsAreSavedThoughEveryPingTakesOverTwoSeconds` and `whatWaitedGoesWithARevokedUsersConnection`.

**Cost.** Up to 4 MB for each connection, which counts as held edits. Speed was not measured.
