# A silent node went on taking a dropped key

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** One node was paused, and `keys drop` exited with 0. The node woke, `status` passed, and the stolen key read a restricted story through it and wrote another.

**Cause.** The command asked each node about its file, and took silence for "down". Nothing in the cluster recorded the drop.

**Fix.** [The drop is an order](../../decisions/keys-are-orders.md), which a node hears before it serves, as it hears a revocation.

**Test.** `KeysTest.aNodeThatWasSilentObeysBeforeItServes`.
