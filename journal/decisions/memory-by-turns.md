# Memory by turns

When a node's stories do not fit, they get memory in the order in which they began to wait, which is the same on every node. The first in line evicts what costs least, and after a second that includes a busy story which has been served for two.

## The problem

A story is of use only when it is in memory on two homes, and on the node that its laptop reached. [The earlier rule](memory.md) ranked stories by lot and evicted only big ones that were quiet.
So [a fifteenth busy story never got in](../bugs/five-seconds/a-fifteenth-big-story-was-never-saved.md). A larger budget only moves that to the forty-fifth.

## The options

| Option | Why, or why not |
| --- | --- |
| Evict busy stories by the lot | A story can lose many draws in a row, so there is no bound. Not built. |
| Each node serves its own queue in order | Two nodes can then be full of stories that wait for each other. Not built. |
| Save keys without loading their story | It would end the problem for typing, but is a second way to vote. Not built. |
| **One order, by when the wait began** | Chosen. `Needed` carries that time. A story that other nodes hold up gives way only to an earlier one, so the earliest always gets in everywhere. |

A busy story always has a write under way, so it could never be dropped. It is now cut off from its subscribers first, and leaves when the write ends. What it frees is set aside for the first in line.

## What we tried, in the simulator

These are the longest waits of a key in two seeds of `MemoryTurnsTest`, with six nodes that each hold six big stories. One has 30 typists, and the other 42. Each row adds to the one above.

| Rule | 30 typists, s | 42 typists, s |
| --- | --: | --: |
| One order; a guest's copy evicts only other copies while there are any | 54 | 84 |
| A guest's copy may evict a home's story | 58 | 84 |
| A guest that has no room itself asks nothing of the homes, and being given room counts as progress | 24 | 28 |
| A guest's copy waits one turn before it evicts a home's story | under 25 | 32 |
| A turn of 2 s and not 3 | 24 | 27 |

**Our first guess was wrong.** We blamed the guests' blocking the head of the queue. A trace showed the homes full of stories that they kept for guests which had no room to receive them.

The fourth row costs time under overload. Without it, one reader who watched six busy stories through a guest made that node's own editor wait for 1.2 s.
With three nodes and no guests, the longest waits were 4 to 12 s.

**Laptops wasted half of the turns.** In 4 of 24 seeds a key still waited for longer than the test allows, and up to 33 s. Each laptop left a node that kept its story waiting, so turns came when it was elsewhere.
These are the longest waits in four of the worst seeds.

| Rule | Seed 1, s | Seed 9, s | Seed 20, s | Seed 21, s |
| --- | --: | --: | --: | --: |
| As above | 21 | 23 | 25 | 25 |
| A story whose turn brought no key keeps its place | 19 | 17 | 21 | 26 |
| **Instead, a laptop that is told to await its turn stays** | 12 | 10 | 13 | 13 |

Letting it try another node after ten refusals, as for any other reason, took the most crowded seed from 27 s to 51. So it stays for as long as the node says so, which ends if the story is too large or has to rest. That seed then takes 17 s. A laptop of 0.4.0 moves as before.

Two more rules came from failures. A story that was only watched could have a big story's sole writer paused in order to evict it, so the queue pauses nobody.
And a story that can never get in, because of what slow readers have borrowed, would have evicted all others for ever. After 12 s at the head it rests for 30.

## On real processes

Three nodes with heaps of 512 MB shared four cores with the laptops, in one run, with a turn of 3 s. Seventeen people typed in stories of 13 MB, of which fourteen fit. The longest wait was 9 s, against over 90 before.

## What it costs

While everything fits, a keystroke costs nothing more. When it does not, each story too many is read from disk about every two seconds on each home, and the typists of the evicted stories wait too.

The budget is the whole heap, and no longer 512 MB of a heap of 1,536. A node that really fills it has less room for garbage, [which was the reason for the old rule](heap-and-collector.md). We did not time that.
The limits on one text or write stay those of 512 MB, so that every node can serve what any has taken.
