# An edit that crossed an archiving in a blackout was saved in the old story alone

**Found by** reading R23, and then staged in the simulator on six nodes. No real process has shown it.

**How it showed.** Home A is cut off with a key. B and C take the order to archive, and `archive` reads the story without that key. Every machine loses power, and C stays dead. A and B go on, and save the key in the archived story.

**Cause.** B's witnesses clear it, but they vouch only for its pledges (R18). So B may be a snapshot that lacks a plain vote, and A's key may have been saved by three votes. B had to take it.

**Fix.** A home notes the order in its store, at a time when it has all its own votes. It votes for no new step afterwards, so any snapshot that has the note has every vote. A rebooted home with the note refuses the key.

The note is written before the home reports on the story, and before it logs the successor's text. The successor is in the same shard, so the two homes that save it have the note by then, and nothing waits for an extra fsync.
A power cut before that leaves the successor unfinished, and the next `archive` reads the story again.

We had expected to need rules for refills, moves and rebuilds. None is needed, since the note is never copied and counts only in a complete replica. A home that has copied the shard has met A, or replaced it.

| Other way | Verdict |
| --- | --- |
| B refuses the key if it had the order on disk at its start | Unsafe. A snapshot that hears of the order and reboots again looks the same, and has A drop a saved edit. The model shows it in ten steps, with `archiving witnesses snapshot_a note_while_unverified may_stall`. |
| B puts the key off until C is back | The story's admins, `purge` and backups would wait for an operator after a power cut, against promise 14. |
| The order has the count of steps that `archive` read | It changes the stored orders, and does not cover a blackout during the command. |
| The note is a quarantine of every author | Quarantines are in digests and keep a story from being copied as bytes, so each refill would load every archived story. |

**What is left.** If B is also put back from a snapshot that is older than its note, and nobody remembers more, it takes the key as before. A story that an earlier release archived gets its note when it is next read.

**Cost.** Each home stores, and keeps in memory, the name of each archived story that it has been asked about.

**Tests.** Three cases of `ArchivingInABlackoutTest` fail without the note. A fourth fails if a home that may be old writes one.
