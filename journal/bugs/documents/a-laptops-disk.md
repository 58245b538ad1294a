# The promises gave every client a disk

**Found by** an audit, which compared the pages.

**How it showed.** Promises 1, 5 and 11 were for every laptop, though the client in Node.js has only memory.

**Cause.** None is on record.

**Fix.** promises.md says what holds for that client.

**Test.** None. No test compares what pages say.
