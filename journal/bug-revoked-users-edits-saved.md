# A revoked user's edits are saved through a node that has not heard (open)

**How it showed.** A node is down during `revoke`, and returns while it can reach no other. The
user's laptop sends it an edit. When the node reaches the others it ends that connection, but the
edit is saved.

**Cause.** A home writes and votes for an edit while it is alone. An edit does not say which token
sent it, and a vote cannot be taken back.

**Fix.** None yet. We had `LaptopSession.mayOffer` refuse, retryably, unless the node had reached
another rack in the last 2 s. That was undone: `InheritedQuarantineTest` failed, and it and
`EquivocationAndLostDiskTest` both stage their disputes through a node that is alone. With those
staged another way, it is the fix to try.

**Test.** `RevocationTest.aNodeThatWasAwayTakesNoEditsFromARevokedUser` is expected to fail.

**Cost.** None.
