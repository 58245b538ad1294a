# After a restore without keys, a removal was missed

**Found by** the author of an earlier fix, by reading.

**How it showed.** With over eight lost changes of one list, a removed user was sent later words.

**Cause.** Only eight lost records got stand-ins, in the order of their random ids, and the words were taken anyway.

**Fix.** Only the records that stood need one, and it accounts for the rest. No edit is taken from a laptop until all its records are accounted for.

**Tests.** `RemovedUserTest.andARemovalCounts…`.
