# A restart while a home caught up left a story that it could never load

**Found by** an independent tester.

**How it showed.** A home was down while 2.5 million offline edits arrived, and was restarted just after it had downloaded them. It never loaded that story of 58 MB again. With one other home down, nothing could be saved or read.

**Cause.** A log is loaded as unsaved edits, at over 400 bytes each. A download logs saved edits too, and a snapshot waited for the last page to be sealed, or for 2,048 records.
Pages were sealed one each 8 ms, far more slowly than they came, so the log held the whole download.

**Fix.** Once a log holds 20,000 saved edits, each page that comes pays for the sealing of three, and then the snapshot is written. So a log's cost no longer depends on how fast edits come.

A disk that already has such a log is mended too. A home that cannot load a story with a log asks another home for the saved steps that its own snapshot lacks, though their digests are equal.

**Tests.** `LongLogTest`.
