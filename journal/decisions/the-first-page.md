# The first page

The first page folds its filters away, so that twelve stories fit at 1280 by 720. A row says why it awaits the user, and shows an embargo that is still ahead.

## The problem

An independent tester found that the list fitted four stories on a screen. After the change, a tester counted eleven at 1366 by 657, which is a small laptop less its browser's bars.

## Filtering by what has gone out

What has gone out depends on the ledger and on the time, so it is not in the index. Each home looks up its stories in the list's order until the page is full.
So such a list has no `count`, and is `partial` once that has taken 0.7 s. A rare state met that limit at 5,000 stories, so a node now [reads only those that may have it](a-whole-story-in-one-request.md#what-a-desk-does-with-them).

## Known names

The desks and people that are offered come from the open stories in one node's index. That asks no other node, and never shows a name from a restricted story.
In a cluster of more than three nodes it can lack a rare name. The boxes still take any.
