# A slow clock still hid a story that was saved just after a blackout

**Found by** a developer, when a new test of restores failed before its restore.

**How it showed.** A laptop that was a day slow saved a story as three real nodes came up. The desk's list dated it a day ago.

**Cause.** A home [dates a change](a-slow-clock-hid-the-newest-story.md) no earlier than its last round of anti-entropy.
For a second or two after a start it has had none, and went by the author's stamp. That is just when waiting laptops return.

**Fix.** An edit that is offered as unsaved is dated from its arrival. The exception is the subscription of a home that began by
telling the time of its unsaved edits, since after a crash those may be old. That home's time counts then, as before.

**Tests.** `ListOrderTest.aStoryThatWaitedForTheEndOfABlackoutIsDatedByTheDesk`, and `RestoredListTest` on real nodes.

**Cost.** A laptop that never heard of a save can offer the edit again to a home that lacks it. That home may then list the story as new.
