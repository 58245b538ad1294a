# A returning home ended the other two, and one missed key copied a whole story

**Found by** an independent tester, as three bugs of the copying of stories as bytes.

**How it showed.**

- While one home was down, five stories grew from one line to 26 million characters. Seconds after it started, both other homes ended with `OutOfMemoryError`.
- A home missed one key in each of 30 stories of 2 million characters. The nodes sent each other 220 MB, and took 9 s on links of 100 Mbit/s. Release 0.3.0 had sent 1.4 MB.
- On a link of 2 Mbit/s, eight such stories had not arrived after three minutes and 78 MB.

**Cause.** A story that differed was fetched whole, in both directions. The merge read all of the disk's own copy into a list, which nothing counted, on four threads at once.
A link that waited for a range sent nothing, so its source ended it after 5 s, and all that had been gathered was dropped. So was the first range of each story whose turn it was not.

**Fix.** [A version goes before the bytes](../../decisions/versions-before-bytes.md). The merge streams the disk's own pages, and borrows room for the rest. A waiting link pings, and what has come is kept for the next round.

**Tests.** `LackingOnlyTest` counts the bytes on the wire and breaks the links. `StoryMergeTest` joins disks whose pages are cut differently, with rival steps, and shows that nothing is read without room.
