# Open: a cloned laptop in dispute saves nothing while a home is down

This is open. The laptop gets a retryable refusal and keeps its words, and nobody else waits.

**How it shows.** A laptop and its clone give one id two contents while a home is down. The other two
homes drop both. Neither laptop's words are saved until the third home is back, or is replaced.

**The cause.** The third home may have pledged one content. If the laptop made its edits again now,
they could be saved twice ([why](../../decisions/forged-ids.md#a-clone-waits-for-the-third-home)).

**The fix.** None is possible in one round. Ballots would do: two homes fsync a promise not to pledge the
steps, then fsync that both have promised, and only then is the laptop told. So a fix exists, and it has not
been tried. It would be the first way to overrule a pledge, and every rule for a home that is copying
would have to carry both records. A mistake there saves words twice, and this bug costs only time.

**Tried in the model.** Both small changes save a clone's words twice, and `ProtocolModelTest` keeps both.

| Change | `./quillhouse model` | What goes wrong |
| --- | --- | --- |
| Two final quarantines are enough | `forger rebase rebase_on_two` | The third home returns with a pledge, and one of the two follows it. 10 steps, and no disk is lost. |
| The two also never follow a pledge | The same with `refuse_pledges wipe` | One of the two loses its disk, and is refilled with the third's pledge. 15 steps. It holds without `wipe`. |

No other rule for the refilled home can mend the second. It sees one source with a pledge and one with a final
quarantine. Its lost disk may have been the second pledge, so that the words were shown and must be kept. Or it may
have been the second quarantine, so that they were made again and must be dropped. The surviving disks are the same in
both cases. So one of them must record more before the laptop is told, and that is the second round.

**The test.** `StalledShardTest.clonesInDisputeAreSavedWhileOneHomeIsDown` is expected to fail.
