# Open: a cloned laptop in dispute saves nothing while a home is down

This is open. The laptop gets a retryable refusal and keeps its words, and nobody else waits.

**How it shows.** A laptop and its clone give one id two contents while a home is down. The other two
homes drop both. Neither laptop's words are saved until the third home is back, or is replaced.

**The cause.** The third home may have pledged one content. If the laptop made its edits again now,
they could be saved twice ([why](forged-ids.md#a-clone-waits-for-the-third-home)).

**The fix.** None is possible in one round. Ballots would do: two homes fsync a promise not to pledge the
steps, then fsync that both have promised, and only then is the laptop told. So a fix exists, and it has not
been tried. It would be the first way to overrule a pledge, and every rule for a home that is copying
would have to carry both records. A mistake there saves words twice, and this bug costs only time.

**The test.** `StalledShardTest.clonesInDisputeAreSavedWhileOneHomeIsDown` is expected to fail.
