# A node that lacked the new key called new tokens forged

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** A node was paused through `keys add` and `keys use`. It woke, said that it was ready, and gave 401 to new tokens. A laptop that began there saved nothing, though two good nodes were up.

**Cause.** A token did not name its key, so a node could not tell a key that it lacked from a forgery.

**Fix.** A token names its key, and a node that has neither that key nor word of its drop answers 503. A node that hears of a signing key which it lacks is not ready. See [the decision](../../decisions/keys-are-orders.md).

**Test.** `KeysTest.aNodeThatWasSilentObeysBeforeItServes`.
