# Open: a cloned laptop in dispute saves nothing while a home is down

This is open. The laptop gets a retryable refusal and keeps its words, and nobody else waits.

**How it shows.** A laptop and its clone give one id two contents while a home is down. The other two
homes drop both. Neither laptop's words are saved until the third home is back, or is replaced.

**The cause.** The third home may have pledged one content. If the laptop made its edits again now,
they could be saved twice ([why](forged-ids.md#a-clone-waits-for-the-third-home)).

**The fix.** None is possible in one round. It needs ballots, as in Paxos, which we have not tried.

**The test.** `StalledShardTest.clonesInDisputeAreSavedWhileOneHomeIsDown` is expected to fail.
