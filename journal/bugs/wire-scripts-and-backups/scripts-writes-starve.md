# Scripts' writes starve on overloaded processors (open)

**Found by** the [independent check](../../runs/promise-checks.md#seed-9201-for-the-judges-new-rules), twice.

**How it showed.** At seed 4004 one PATCH had no answer in three minutes. At seed 9201, with six nodes on three cores, three PUTs got only 503 or no answer for as long. Nothing was lost.

**Cause.** Not traced. We guessed that on slow nodes each retry cancelled the one before it.

**Fix.** None that works. A write gets a longer turn after one that ran out, but seed 9201 came after that change.

**Test.** None.
