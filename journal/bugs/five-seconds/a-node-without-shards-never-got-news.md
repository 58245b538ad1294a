# A node that lost its shards as it started took no edits

**How it showed.** Simulator seed 57100046 left a laptop's keys unsaved five seconds after the faults had healed. The laptop could use only one node, which had been retired 34 ms after its start.

**Cause.** A node takes an edit only once a node of another rack has answered it (R9). The answer of a peer that it has asked about a shard counts only when that peer has claimed to hold one, since an empty disk has lost its revocations.
A node that is copying believes no claim until the peer knows of its start. This one lost its last shard before then, so it never asked again. Its two former fellows stayed its informants, and their answers never counted.
A laptop that knew other nodes would have left after three seconds.

**Fix.** While a peer has claimed nothing, the node asks it about one of the peer's own shards each second, though the two share none. The rule is unchanged.

**Test.** `UnawareNodeTest.aNodeThatLosesItsShardsAsItStartsStillGetsNews`.
