# A reverted machine that wrote for long enough fooled its witnesses

**Found by** the author of the trail of a disk's progress, who listed it as left open. A staged scene then gave an old read: a machine is reverted with its memory, makes 17,000 writes while cut off, and reboots while a second home is dead.

## The cause

The disk kept its last 4,096 values. What a witness remembered was older than all of them, and a value that could not be checked counted as included.

## The fix

A rebooted node that cannot check a witness's value empties its list of witnesses (R18), and so waits for both other homes. That is on its disk before its first heartbeat, which would replace the witness's memory.

| Option | Verdict |
| --- | --- |
| Only keep more values | It moves the limit. |
| Take such a value for a rollback | Any peer that was away for an hour would have a sound disk refilled. |
| Keep every value that a witness may still remember | It has no bound while both witnesses are dead. |
| **Give up being cleared** | Built. It costs only a wait. |

The cost: a witness that missed a node's last 16,384 writes no longer clears it. We raised the number from 4,096, so that it covers the 5 s for which a silent witness is kept, at 3,000 fsyncs a second. A start reads that many small entries, which we did not time.

## The test

`WitnessesTest.aWitnessFindsOutAMachineThatWasReverted…`, with 17,000 writes. It fails without the fix. The model has no trail, so it has no such limit to remove.
