# A standby kept a key that only it had

**Found by** `StandInTest.soItIsWhicheverPacketsItLoses`, when a change to the wait for a third vote redrew its 200 seeds. One took 206 ms, and after another change one took 201.

**How it showed.** Three packets of one home were lost together: its forward to the third home, its vote to the reader's standby, and its delivery to the reader. The reader waited for TCP to send one of them again.

**Cause.** The standby had the key and one vote, its own. It stood in at once, but that only asks for pledges of steps with two votes. It relayed the key to the third home only after the usual 400 ms.

**Fix.** A node that stands in relays, after 30 ms, whatever no second home has voted for.

**Test.** `StandbyRelayTest` stages the three losses. The reader waited 450 ms without the fix. We traced the seed of 201 ms, which now takes 71, and not the other.

**Its mirror image** took 212 ms after the next redrawing. The standby lacked two keys, so it held the typist's third. The third home had all three, but it was passive, and so passed nothing on.
A node that stands in, and has votes for steps that it lacks, now probes the homes, which wakes a passive one. That seed takes 54 ms, and the second case of `StandbyRelayTest` went from 110 ms to 50.

**A wrong guess.** We blamed the new rule for [a late home](../../decisions/a-late-home.md), which had left the lossy home unasked. That gave the rule its second request, and did not mend the test.
