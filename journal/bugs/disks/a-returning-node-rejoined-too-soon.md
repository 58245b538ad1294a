# A returning node rejoined before it had handed over, and a power cut stopped the shard

**Found by** the author of the pairs of witnesses, who listed it as left open. A node returns, and asks for its shard back before it has deleted its old copy. A power cut then costs another home, and the shard answers "not now" until that machine is back.

## The cause

A newcomer with an old copy judges its old pledges by what its sources lack, so it relies on no home that has rebooted. Whether a returning node was such a newcomer depended on a race between its handover and its request.

## The fix

While all three homes answer, a former home finishes its handover before it asks to join. It then joins with nothing, which a power cut does not stop (R18).
That only chooses when to ask, so the model, in which a node may ask at any time, already allows it.

It waits 10 s at most, since a damaged story can block a handover. It does not wait if a home is silent. In those cases [the stall remains](a-blackout-during-a-move-needs-an-operator.md).
We did not let such a newcomer count cleared homes. The model has no rejoining node that reboots, so nothing could have checked that rule.

The cost: such a shard comes back a second or so later, and is copied whole. Fewer of the simulator's moves have a newcomer with an old copy.

## The test

`WitnessesTest.norDoesOneJustAfterANodeThatHasReturned…`, which fails without the fix.
