# A large paste left a gap in a snapshot

A node now takes a source's page only if its own pages hold all that the page builds on, and
`SnapshotPages.add` refuses any other. So no snapshot with a gap can be written.

**How it showed.** After pastes of 200,000 characters or more, with no fault, a node stopped with
"a stored story has an edit that does not apply", and did so again whenever it loaded that story.
Its digest still matched, so it counted as a copy. A guest served the same gap from memory.

**The cause.** A source seals a paste one page every 8 ms. A reader that gets ahead of that is sent
chunks that are not pages. If it then stands still, the source skips the pages that cover those
chunks and sends the next. The reader kept that page as if it followed the last one. The steps in
between were on no page and not in the tail, and the snapshot deleted the log that had them.

**The fix.** Each page knows what must come before it: its authors' earlier steps, and other
authors' steps that it refers to. The steps of a page that is not taken are sealed locally.

**The tests.** `PageGapTest` for a home and a guest, and `SnapshotPagesTest`. No seed had found it,
since the longest paste was three pages. One seed in 100 now pastes five to ten (`LongPaste`), and with
the fix taken out 2 of the first 61 such seeds failed. On real nodes, 90 pastes on a busy machine had
stopped a node in 3 of 8 runs, and with the fix they did so in 0 of 24.

**The cost.** A few look-ups for each edit when a page is made or loaded. Not measured.
