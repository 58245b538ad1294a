# Keeping a cursor short

When spare lanes would take over 2,400 characters of a cursor, each gives only how many entries it has read, and not whose. A lane that would still not fit waits before a delayed item, and so need not name it.

## The problem

A lane is never closed. Its cursor has 12 characters for each node that wrote in its last volume, and about 250 for a delayed item. A request's line has 8 KB, so twenty well-used lanes could end a customer's polls for good.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Close a drained lane | Every reader and every paused writer would have to agree on its end. |
| Fill an idle lane's volume, so that readers leave it | A poll would write up to 127 entries, and could not while that lane is down. |
| Store long cursors in the cluster | Their homes could stop a poll. |
| **Give the sum** | Chosen. A volume only grows, so an equal count means that nothing is new. |

## Costs

A shortened lane that gets another entry is read again from its volume's start: up to 64 repeats. Idle lanes are shortened first, and no cursor under the limit changes.
Each lane still needs about 35 characters, so the bound holds for about 60 lanes. One dead triple opens one.
