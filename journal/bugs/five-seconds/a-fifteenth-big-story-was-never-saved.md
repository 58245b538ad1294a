# A fifteenth big story was never saved, and nobody was told

**Found by** an independent tester, in three forms, with no fault and idle processors.

**How it showed.**

- Of 17 stories of 13 MB with a typist each, 14 fitted. The other typists' keys waited for as long as the tester watched, up to 95 s. They were told nothing, and `status` exited with 0.
- One reader who watched 14 busy stories through three nodes kept those nodes' own big story from saving or being read.
- 400 small stories that were only watched kept out a story of 13 MB.

**Cause.** A node evicted only a big story in which nothing had been saved for a second. A busy story, a guest's copy of one, and any small story stayed for as long as they were open.
Small stories counted against the big ones' share. And the budget was that of 512 MB in a heap of 1,536.

**Fix.** [Memory is shared by turns](../../decisions/memory-by-turns.md), a laptop whose edit waits is told so, and `status` names the stories. The budget is the real heap.

The new test found two more of the kind. A user whose one story was over a sixteenth of `story_bytes` lost it again and again while others filled the memory, so a user's largest story is not counted against them.
And a story that was only watched could have a big story's sole writer paused, in order to evict it.

**Tests.** `MemoryTurnsTest`: random seeds with up to four times as many stories as fit, and one case for each form, for a read and for a kill.

One of its seeds later showed a watcher on a full guest who never got a story's last keys. The guest went by the steps that the story had when it was evicted, though more had been saved before it subscribed again.
A guest now trusts only a home's report, and a home reports to its guests as the story leaves its memory.
