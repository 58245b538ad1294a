# `archive` gave up on homes that were running, and did not say why

**The cause is not known.**

**Who found it.** The suite, once, at a load average near 100. `ArchiveTest.aStoryThatNoNodeCanLoadIsReadFromTheDisks` got "two homes of results do not answer for it".
Seven runs of that test alone passed, and the nodes' logs of the failure were not kept.

**What we changed.** Reading a story off disks takes dozens of requests, and one failure on each of two homes ended the command. It now reads up to three times, and its error says why the last request failed.
That cures a moment's 503 or timeout, which is our guess. It would not cure the other candidate: two nodes that ran out of their heap of 80 MB.

**Test.** None fails without the change.
