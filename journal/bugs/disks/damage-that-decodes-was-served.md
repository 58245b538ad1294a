# Damage that still decoded was served

Every load now compares a story's edits with its stored digest. Only ranges and backups did.

**Found by** an audit of this journal, which listed the gap under [ranges](../../decisions/ranges.md#what-is-left).

**How it showed.** We replaced a stored tail with other words, in the simulator. That home answered reads with them. Counts of steps agreed, so the read quorum saw nothing, and anti-entropy compares only the stored digests.
RocksDB has checksums of its own, so this takes a fault before the write, in memory or in our code.

**The fix.** A load already adds up the digest, so the check costs one look-up. Stories are copied singly from memory, so that is covered too. The separate check before a backup is gone.

**A second fault.** [A refill could go past such damage](a-refill-went-past-damage.md).

**Not covered.** `inspect`, `?copy=local`, and the search index with its copies of access lists read the disk as it stands. When `archive` reads disks, it compares two.

**The tests.** `RangeCopyTest.norIsDamageThatStillDecodesGivenToAReader`.
