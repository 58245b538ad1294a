# One flipped bit in the log gave old text

**How it showed.** Two homes saved "not guilty" and stopped. One came back with a damaged log,
beside the home that had missed the edit, and answered 200 without those words. It logged nothing. A
log that was cut short or deleted did the same.

**Cause.** RocksDB drops all that follows a bad record, and nothing told the node. The seal still
matched.

**Fix.** After each fsync, and before the write is reported, the count of writes goes to a file
beside the log (`HighWaterMark`). A store with fewer has lost writes. It keeps its stories, loses
its marks and copies its shards again, and its files are kept in `lost-writes-N`. That file is not
fsynced, so a power cut can leave it behind. But then the node waits for both other homes anyway,
and even with that turned off it does so if the log has a bad record or is missing.

A stricter recovery mode alone would miss a log that is cut short. Starting empty would throw away
good data on two homes after one power cut.

**Tests.** `DataFolderTest.aLogThatIsFlippedCutShortOrDeletedHasLostWritesAndIsKept` and
`aDamagedLogIsDoubtedEvenIfAPowerCutLeftTheCountOfWritesBehind`.

**Cost.** One more system call for each write, not measured.
