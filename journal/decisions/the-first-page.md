# The first page

Twelve stories fit at 1280 by 720, since the filters fold away. A row says why it awaits the user, and shows an embargo that is still ahead.

## Filtering by what has gone out

What has gone out depends on the ledger and on the time, so it is not in the index. Each home looks up its stories in the list's order until the page is full.
So such a list has no `count`, and is `partial` once that has taken 0.7 s. A rare state in a large archive meets that limit. Indexing the states, with the time at which each ends, would lift it.

## Known names

The desks and people that are offered come from the open stories in one node's index. That asks no other node, and never shows a name from a restricted story.
In a cluster of more than three nodes it can lack a rare name. The boxes still take any.
