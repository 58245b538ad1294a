# A robot keeps its author

A node lends one author to all of a user's writes to one part of a story, one request at a time, for as long as they land.
A write is then named by the id of its opening step, and no longer by its author.

## The problem

An election robot that writes once a second makes 43,200 writes in a night. Each was an author, of which a reporter may have 25,088, and each read sends all of a story's authors between the homes.

## The options

These were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| A higher limit, and a short name for a version | Every report would still grow by 20 bytes a write, and a write needs several reads. |
| One author for a user on all nodes | Two nodes would open writes under one id, which is a dispute, or the turn would have to come before the opening that pays for it. |
| **One author for each process, kept in memory** | It is a laptop's rule (R8): never write under an author that was read from a disk. A robot behind a balancer has one author for each node. |

An author is not used again after a write that failed or was cancelled, since it may be quarantined. Imports and acceptances keep their own, since later requests know them by it.

## What failed

- `ScriptStyles` gave the new words the ids 0 and up of the write's author, to see where marks would fall. Those were then real characters, and two random tests found formatting on the wrong words.
- R1 puts an author's new character to the right of its own earlier one. A plan ignores that, and goes where a new author's would, so that it merges with unaware typing as it did.
- A tab of 0.4.0 applies an embargo's condition to all of its author's changes, and showed no embargo. A tester found that on real processes. So a PATCH that names the embargo has an author of its own.

## What it gains

One robot changed two figures by PUT, on three nodes. Both builds ran side by side on four loaded cores, once each. The author and the ledger were changed together, and were not measured apart.

| Writes so far | 0.4.0, ms a write | Now, ms a write | 0.4.0, ms of processor | Now, ms of processor |
| --: | --: | --: | --: | --: |
| 2,000 | 171 | 66 | 80 | 38 |
| 3,000 | 268 | 62 | 112 | 36 |
| 7,000 | not run | 75 | not run | 43 |
| 8,000 | not run | 107 | not run | 51 |

The version stayed at 24 characters, where it had 60,003 after 3,000 writes. A write takes 1.2 KB of the story, so a reporter's share holds about 100,000.

## What it misses

The cost is not steady. On a history that was built by hand, planning a write took 4.6 ms after 1,000 writes, 25 ms after 10,000 and 101 ms after 43,200, with the first-tier compiler alone.
A third of that counts the steps for the PUT's condition, a quarter puts the text in order, and the rest is mostly the heads and sorting the field changes. A steady cost needs a node to keep the text's order between writes, which [a later entry](summaries-between-writes.md) does.
