# A revert and a reboot fooled the witnesses

A disk's progress now rises by a hash of each write, and the disk keeps its last 4,096 values. A value that a peer remembers must be among them.

**Found by** an audit of this journal. [We had noted the doubt](../../decisions/witnesses.md#wrong-guesses), and not tried it.

**How it showed.** In the simulator, two homes saved a verdict and one died. The other was reverted with its memory, made fifty writes while cut off, and rebooted. Its witnesses cleared it, and a read lacked the verdict.

**The cause.** Peers compared counts of writes, and the reverted machine had passed theirs. The reboot had wiped out both other signs: what the process had told them, and its clock.

| Option | Verdict |
| --- | --- |
| Count a write only after hearing from a peer | Each life can still make one write, and the two counts are then equal. |
| A random step | The generator is reverted with the memory. |
| Give up the witnesses when cut off | A power cut that takes the switches first would then need an operator. |
| **A step that is a hash of the write** | Built. Progress stays one rising number, so no message changes its form. |

**The cost.** One more small entry and a CRC in each write. We did not time it.

**Limits.** Two lives share a value by chance about once in 8 million. A machine that makes over 4,096 writes beyond its peers' memory, and meets none of them, is judged by the count alone.

**The tests.** `WitnessesTest.aWitnessFindsOutAMachineThatWasReverted…`, which takes the reverted disk from a second run of the same seed, and the model's `counted_writes`.
