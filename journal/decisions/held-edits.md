# The bound on held edits

An edit that arrives before something it refers to is held in memory, charged in bytes to its
connection, its user and the node, and discarded when the connection ends. At the bound the node
refuses it with a retryable error, which loses nothing, because a sender keeps every edit until it
is saved (R7).

## The problem

Edits can overtake each other, for instance when a laptop fails over to a node that is a little
behind. Such an edit must wait: it may not be dropped or misplaced. But what it waits for may never
come, because its sender crashed in mid-stream or made the reference up. So the buffer must not grow
without bound, and a full buffer must not block the very edit that would empty it.

Published libraries handle this case slowly or not at all. Given 100,000 edits in reverse order, Yjs
took over 60 s, and diamond-types and list-positions stopped with an error; the best, Automerge,
took 2.4 s ([the harness](../../trials/rivals)).

## The options

Only the last was built. The others are reasoned.

| Option | Verdict |
| --- | --- |
| Hold without a limit | One crashed or hostile sender fills the heap. |
| Limit the number of edits | An edit can be one key or millions of characters. |
| Evict the oldest, or expire by time | The sender is not told, so the edit is lost or waits for a timeout. |
| Stop reading the socket when full | Deadlocks if the missing edit is further back in the same socket. |
| Spill to disk | Moves the bound, and puts edits that may never apply on the path of every fsync. |
| Hold nothing, and always refuse | Safe, but every small reordering costs a round trip and a back-off. |
| **Hold up to a bound in bytes, then refuse retryably** | Chosen. The sender is the buffer of last resort. |

## Why it cannot deadlock

- The bound applies only to edits that must wait. One that is ready is applied even when the buffer
  is full.
- Held edits belong to their connection. When a sender crashes, its bytes are given back.
- Nobody else's edit can wait for a crashed sender. Nodes show laptops only saved edits, so an
  honest edit refers only to saved edits and its own author's (R6), and the homes stream everything
  that is saved.

The limits are 4 MB for a connection and 32 MB for a node, which users share by [the usual quota
rule](quotas.md). They were chosen by judgement, not by measurement.

`HoldBack` files each edit under the one step that it waits for, so holding or waking it costs O(log
held). The 100,000 reversed edits take 57 to 68 ms warm and 371 to 398 ms cold, against 1,458 to
1,699 ms for the best library, cold, on the same idle machine ([data structure](data-structure.md)).

## What went wrong

- **The charge was too low.** A held keystroke whose stamp named sixteen authors with long names
  kept about fifteen times what it was charged. Names are now counted (38a961e).
- **Waking was quadratic.** A node tried a thousand held edits again at each step of the author that
  they waited for, before that step was saved. [The cost fuzzer](cost.md) found it. Waking them only
  once it is saved cut the memory allocated from 3,332 MB to 121 MB (bda7e3b).
- **A bound for each connection was not enough**, since one user can open many. The bound for each
  user came with [quotas](quotas.md).
- **A dropped edit was hard to see.** With the bug `drop-held-edit` planted, only 2 of 79,733 edits
  in a fault run showed it, because laptops resend what is overdue. The `back-to-front` round never
  resends, and catches it at the first try.

The simulator checks the bound: with `hold-without-bound` planted it failed with 45 MB held. The
[independent check](independent-check.md) noted that no test flooded real processes with edits that
must be held.
