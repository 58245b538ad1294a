# Two ways in which words came back without their lost list

**Found by** the author of [the rule for access after a loss](../../decisions/access-from-before-a-loss.md), by asking when a node does not see that a laptop has a record.

**How it showed.** Both put secret words into a story that the cluster took for open.

- A successor's list is the first step of `archive`'s author, and a node looked only at the authors of `(access)`. If a loss took the whole successor, an unsent comment on it was saved at once, since a comment needs no other step.
- A laptop names at most 512 KB of authors when it opens a story, and dropped those with the fewest steps first. A record has one step. So in a story of thousands of authors, the lost list went unnamed.

**Fix.** A node takes no offer from a laptop that has an author of `archive` which the story lacks. Both laptops name the records right after their user's own authors.

**Tests.** `AccessAfterLossTest.aCommentOnALostSuccessor…` and `aLaptopNamesItsLostList…` failed before.
