# A story within its limit could not be read

**Found by** a tester, who had one reporter paste and delete four million characters 20 times.

**How it showed.** The text was 12 characters, but its text, its headline and its proof gave 503 on every node, for
good. So it could not be signed off, or printed by `cat`.

**Cause.** A read borrowed four bytes for every character ever typed, and a story may have nearly one character for
each byte of its limit. Two more things stood in
the way of a full story. Its UTF-8 can be twice its size, which no heap has room for beside it. And a connection
with over 64 MB to send was dropped within a second, also if that was the backup of one story.

**Fix.** A read asks for memory step by step, as it learns what it needs (`TextSnapshot.borrowingFrom`). Its walk takes
a bit for each deleted character, and gives a list of pieces (`TextPieces`), whose size is known before any copy.
A text or a proof of over 32 MB is never copied: it is sent in slices from the story's own characters (`LongBody`),
which are counted as borrowed until it ends. A long backup is sent in slices too. The indexer and `?copy=local` ask in the same way.

**Test.** `FullStoryTest` fills a story to 98.5% of its limit, refills a disk, and then reads the story in each way,
signs it off and backs it up. The suite runs one shape on a small heap. `FULL_STORY_HEAP_MB=512` runs deleted pastes,
accented pastes, random Chinese and single letters. Also `TextSnapshotTest.aReadAsksForWhatItTakes…`,
`TextAnswersTest` and `PortLimitsTest.aLongAnswerGivesItsRoomBack…`.

**Cost.** A read goes over its characters once more, and a proof twice. That was not timed. A node sends
[two long texts](a-slow-reader-kept-others-from-long-texts.md) at a time, so slow readers can make others ask another node.

A read counts its story a second time, since that is not freed if it leaves memory meanwhile. A story that is too large
for that is read without. If it is evicted just then, and another large one takes its place, the node could run out of
memory. That is by reading.

One sign-off now takes at most 32 MB of text with the default heap, and more gets 422. Signed words are a story of their
own, which no limit covered, and fetching them takes eight bytes a character. So from about 38 million characters on,
they could be signed off but, by reading, never fetched. Lifting that limit needs another way to store them.
