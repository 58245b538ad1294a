# An edit that crosses an archiving in a blackout is saved in the old story alone (open)

**Found by** reading R23, and then staged in the simulator on six nodes.

**How it shows.** Home A is cut off with a key. B and C take the order to archive, and `archive` reads the story without that key. Every machine loses power, and C stays dead. A and B go on, and save the key in the archived story.
If C returns too, the key is dropped.

**Cause.** B's witnesses clear it, but they vouch only for its pledges (R18). So B may be a snapshot that lacks a plain vote, and A's key may have been saved by three votes. B must take it.

**Ways that were worked through.** None was built.

| Way | Verdict |
| --- | --- |
| B refuses the key if it had the order on disk at its start | Unsafe. A snapshot that hears of the order and reboots again looks the same, and would have A drop a saved edit. |
| B puts the key off until C is back | The story's admins, `purge` and backups would then wait for an operator after a power cut, against promise 14. |
| A home that is in sync notes in its store that it has the order | It looks sound, since a disk with that note has every earlier vote. It needs a new record for each archived story, rules for it in refills, moves and rebuilds, and a state in the model. |
| The order that opens the successor has the count of steps that `archive` read | A home with that many saved steps could refuse any other. It changes the stored orders, and does not cover a blackout during the command. |

The key stays in the old story's history, where an admin can read it, and `archive --again` would carry it on.

**Test.** `ArchivingInABlackoutTest.theKeyIsDroppedThoughOneHomeStaysDead` is expected to fail.
