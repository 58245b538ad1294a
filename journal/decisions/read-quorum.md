# The read quorum

A node answers an open or a read only after two in-sync homes have reported what is on their disks,
since the request came, and all of that has become saved here (R10). If it cannot reach two, it
refuses retryably, and never answers from what it happens to have.

## The problem

An editor reads "guilty" a moment after a colleague was told that "not guilty" is saved. With no
leader, no single node knows that it is up to date: it may have been paused, cut off or restarted.
Even "no such story" is an answer that can be wrong.

Everything that was acknowledged is on the disks of at least two of the three homes. Any two homes
include one of those, so asking two is enough.

## The options

Only the last was built. The first and third were later planted as bugs, to see the tests fail. None
was timed.

| Option | Verdict |
| --- | --- |
| Ask one home | Stale whenever that home is the one that missed the edit. The simulator catches it at seed 0 (`answer-on-one-home`). |
| Ask all three | No reads while a rack is down. |
| Ask any two, even one that is still catching up | A wiped or rolled-back home has forgotten its votes, so the two need not overlap with the write. Caught at seed 1 (`answer-before-catching-up`). |
| Give one home a lease to answer alone | Rests on clocks, and writes would have to wait for a dead holder's lease to end. That is the failover which [we chose not to have](engine.md). |
| Ask two what they know to be *saved* | A home can have voted for an edit that another node has already acknowledged, and not know it. After a restart it has [forgotten which edits were saved](replication.md#the-log-does-not-say-what-is-saved). |
| Ask two what is on disk, and return all of it | Shows text that is on one disk. A later read could lack it. |
| **Ask two what is on disk, and wait until that is saved here** | Chosen. The answer has every acknowledged edit, and only saved ones. |

The homes send versions and checksums, not text. The edits come over the subscription that the node
has anyway. Keystrokes do not pass through `ReadQuorum`: a laptop can save while its open is still
waiting.

## What it costs

One round trip to the second fastest home, plus the time to save whatever was in flight. Opening an
ordinary story on separate machines took 25 ms, and 30 ms at worst of ten; we have not measured the
quorum's share of that.

A node with no second home answers nothing, although it has a copy. After a second it tells its
laptops to go elsewhere. A laptop still has its own replica, and can go on writing offline.

It also limits other designs. A home [cannot refuse an edit](story-shares.md#who-judges) that
another home has on disk, because reads would wait for it for ever. And [a backup](backup.md) avoids
a quorum read of each story, which would load every story on three nodes.

## What went wrong

- **Checking a report was too slow for a crowd.** After every message, a waiting node compared each
  report with its copy, author by author. With 1,500 typists the story stood still for 20 s: see
  [overload](overload.md). A report still lists every author.
- **The hard part was "in sync", not the quorum.** The stale reads that tests found came from a home
  which believed itself up to date after its disk had been replaced, restored or rolled back. See
  [holes in the rules](holes-in-the-rules.md), [stale votes](stale-words.md) and [copied
  folders](copied-folders.md).
- **One check had no test.** A review removed the check that a report comes from the reader's own
  placement, and 5,000 seeds still passed. `StaleReportsTest` now catches that
  (`answer-across-placements`).
- **A token was checked only before the wait.** A returning node hears of a revocation while it
  waits for the homes, so it told a revoked user which stories do not exist. It now checks again
  before it answers.
