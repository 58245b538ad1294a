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
