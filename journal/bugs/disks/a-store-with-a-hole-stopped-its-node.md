# A store with a hole stopped its node at every start

**How it showed.** After `cp -a backup/. data/`, or one flipped bit in the MANIFEST, the node exited
whenever a story was opened, with "a stored story has an edit that does not apply".

**Cause.** The old MANIFEST came back and the new log stayed. RocksDB deleted the tables that the
MANIFEST did not name, and replayed the log over the gap. The digests and the disk's progress were
the newest, so no peer could tell.

**Fix.** Each write sets one counter and adds to another, so they differ if an earlier write is
gone. `StoreCondition` compares them with the store open for reading only, so the store is set aside
before RocksDB can delete anything.

**Tests.** `DataFolderTest.aStoreWithAHoleIsSetAsideWithEveryFile`.

**Cost.** Two more small keys in each write, and the log is replayed twice at each start. Neither
was measured.
