# Getting a ruined story back

An operator archives the story: it is closed to all but admins, and its text is written into a new
story with a new id. The order spreads by gossip, as a revocation does, and the operator's command
does the reading and merging, so no node has to load the old story.

## The problem

A security review froze a story for good with 4 KB of valid edits. Revoking the user did not help,
since the edits were saved, and tombstones are never removed. The same holds for words that a court
bans: deleting them leaves them in the history, for every reader. There was no way to roll a story
back or to hide one.

## Options

These were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| Undo the user's edits with more edits | The text is fixed, but the size, the banned words and whatever hangs a browser all stay. |
| Remove the user's edits from the history | Other people's edits refer to them, and every laptop would send them back. |
| Keep the id, and start a new generation under it | Best for links and scripts. But each message, each laptop's storage and each key on disk would need the generation, and a laptop that missed the change would mix two histories. |
| Keep the characters' ids and blank the deleted ones | Unsent edits would still apply, which is good. But it frees no room, and gives one id two contents. |
| **A new id, with the plain text** | Chosen. The new story is an ordinary one, and the replication protocol does not change. |

The price is that unsent edits are not merged by themselves. They stay on the laptop, which shows
them to their author. Placing them by matching the words around them would be a guess, and a wrong
guess is a wrong quote.

## Three smaller decisions

**Where the order to archive is kept.** Not in the story, which may be unreadable, and not in
ZooKeeper, which is never on the path of a read. Revocations already reached a returning node before
any peer let it answer, so that list became a general map of orders (`GossipMap`).

**The wire items go with the text.** If the new story had its own list of sign-offs, an editor could
kill the new item and leave the old one live. So the sign-offs stay under the first id. The new id
is picked to fall in the same shard (`budget.3170`, not `budget.2`), so that listing a story with its
sign-offs still reads one disk.

**How the operator picks a version.** A time of day would be easiest, but the times in a story come
from the laptops, and a vandal's can lie. `history` lists the user's bursts in the order in which a
node got them. The name that it gives each version includes a hash, since another home may have got
them in another order.

## What failed

The first test that ran the command twice failed with "nodes in two racks did not confirm it". A
node confirms an order by gossiping its map of orders, and did so only when the map changed, so a
repeated order was never confirmed. Revoking a user twice within one second had had the same fault.
Each request now adds an entry of its own.
