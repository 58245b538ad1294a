# A rack that is cut off just after a witness died can stop a shard

This is still open, and is a stated limit of promise 14. Nothing is lost, and the shard goes on when the rack or the witness is back.

**Found by** the simulator's check that two racks answer without the third. Seeds 91000859 and 91001672 still fail it. Seeds 91000531 and 91002183 once did, and now pass.

**How it shows.** Two sound homes answer a read with "not now", five seconds after the cut.

**The cause.** One of a home's two witnesses is dead, and the other is cut off before the first has been replaced. So nobody notes that home's pledges.

**Why there is no fix.** If the two homes saved alone, nobody could later tell a snapshot of one from a reboot ([more](../../decisions/simulator.md#seven-seeds-explained)).

**The test** is `WitnessesTest.twoRacksAnswerThoughAWitnessDiedJustBeforeTheThirdWasCutOff`, which is expected to fail. Without the death, the same scene gets its answer.
It is staged, since any change to the protocol makes a seed another run.
