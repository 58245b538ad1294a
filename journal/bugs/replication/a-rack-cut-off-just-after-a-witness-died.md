# A rack that is cut off just after a witness died can stop a shard

This is still open, and is a stated limit of promise 14. Nothing is lost, and the shard goes on when the rack or the witness is back.

**Found by** the simulator's check that two racks answer without the third. Seeds 91000859 and 91001672 still fail it. Seeds 91000531 and 91002183 once did, and now pass.

**How it shows.** Two sound homes answer a read with "not now", five seconds after the cut.

**The cause.** One of a home's two witnesses is dead, and the other is cut off before the first has been replaced. So nobody notes that home's pledges.

**Why it is not fixed.** With two nodes a rack, [safety forces the wait](../../decisions/waits-that-remain.md). With more, the cure would make other stalls likelier. Seed 94002692 showed it on nine nodes, with 0.9 s between the death and the cut.

**The test** is `WitnessesTest.twoRacksAnswerThoughAWitnessDiedJustBeforeTheThirdWasCutOff`, which is expected to fail. Without the death, the same scene gets its answer.
It is staged, since any change to the protocol makes a seed another run.
