# Desks, and lists that stay shared

Desks, assignees, languages and subjects are ordinary fields, which the index keeps as exact labels. All users still share the answer to a list, and only
those who may read a restricted match ask a question of their own.

## The problem

With 1,000 ready stories, a18607f3's one queue said "99+" and stopped at the newest 200, so the copy that had waited longest was out of sight.

## Restricted matches

| Option | Why not |
| --- | --- |
| Every user asks their own question | 1,200 pages would be 1,200 scatter-gathers a second. |
| Homes return all restricted matches, and the gatherer filters | The answer has no bound. |
| **Homes say who may read a match on this page** | Chosen. Most users are not among them, and get the shared bytes. |

## Paging

Each home dates a change by its own clock, so two homes order stories that were written milliseconds apart differently. A cursor of only a time and an id
could then miss a story when the next page came from another home. The cursor therefore has two bits for each shard, which say who answered.
