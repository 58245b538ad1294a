# Merging a crowd's backlogs once

The speed changes in this entry were [left out of 0.3.0](left-out-of-0.3.0.md).

While pages are still coming, a Java laptop shows only those that a colleague's key needs, and merges the rest once, at the end.
A guest relays a page as a page, and does not take a busy home for a stalled one.

**The targets for backlogs are still missed.** Every figure here is one run, on seven cores of a machine whose load average was 60 to 120.
The counts of merges are solid. Differences in time of under a fifth are not.

## The problem

With [the gathering of crowds removed](merging.md#gathering-crowds-is-the-cause), fifty backlogs were saved in 7.3 to 8.8 s and on every screen in 18 to 21.
84e0c135 had taken 4.3 to 5.0 and 9 to 11. We expected the [relay storm](merging.md#a-relay-storm) to be the cause.

It was not. In flight recordings of nine nodes and 35 reporters, no guest parked a download or subscribed again during the return, and two pages of about 2,300 took the slow path.
But the core threads waited 50 s for a processor, and ran for 13. So we printed a line at each laptop's merge.

**Laptops kept each other merging.** Six of 24 typists took an early pause for the end of the pages, and showed what they had. Their next keys named those pages.
Every other laptop then merged *all* that it had by then, so its own next key named later pages, and so on until the pages ended.
Each merge orders the whole story afresh. Each typist merged five or six times, on the processors that the homes needed.

## The roofline

One merge of fifty backlogs takes a laptop 0.5 to 1 s of a core, and three quarters of that is ordering the text and finding the difference.
So 201 laptops on 32 cores need 3 to 6 s after the last page, whatever the nodes do. Each further merge costs nearly as much again.

## What each change gained

This is `bench reconnect --nodes 6 --scale 0.15 --typists 160 --warm-up 4 --seconds 9`, patched to have 25 reporters of 40,000 edits. That leaves 24 typists.

| | Seed | Typists' merges during the return | Merging before the last save, s of CPU | Saved, s | On every screen, s | Others' seen p99, s |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 1 | 129 | 9.4 | 5.0 | 8.8 | 7.7 |
| Before | 2 | About 150 | 11.8 | 6.4 | 12.3 | 12.1 |
| A key frees the pages up to the last that it needs | 1 | 82 | 2.1 | 4.3 | 7.9 | 3.2 |
| The same, with the longer wait, all processors and a flight recording | 1 | 151 | 7.5 | 5.4 | 9.6 | 1.7 |
| **A key frees exactly the pages that it needs**, with no recording | 1 | 70 | 2.1 | 4.8 | 9.5 | 1.1 |
| The same | 2 | 53 | 2.6 | 5.3 | 9.7 | 1.5 |

Only the two runs of seed 2 were back to back. The last column flatters the last three rows: their one large merge came after nearly all the typing had ended.
In the last two rows all but 25 of the merges were small and in the first two seconds.

The prefix lost. Nodes stream pages in different orders, and a stamp names only a few authors, so each laptop's prefix asked for a longer one on the next.
It is the commit "Show only the pages that a key needs while more are coming".

Three smaller rules went with it. None was timed alone, and the first two have tests in `SealedPagesTest` that failed before.

- A finished merge is thrown away, unseen, if pages have begun to come again.
- A backlog's short last page counted as typing, which made every laptop show the backlog at once. So the wait for slower laptops often never happened.
  A last offer of under about 40 edits is no page, and still does that.
- Pages wait up to 8 s, where 4 s cut a crowd's return in two. The pause that ends them is at most 0.5 s, where it could be 1.1.
  **The price is that during an unbroken stream of backlogs, one of them can appear 8 s after it was saved.** Typing still passes them.

A catch-up also added up the weights of all later pages for each chunk. That was 4% of the guests' core threads, and is now a subtraction.

## The relay storm

It needs a guest that is catching up when its reporters return, as after a failure. We cut two links of the loop, and `GuestRelayCostTest` counts the messages for each.
We did not time it on real processes.

- A home that answers pings has 2 s for its next chunk. One that does not still has 400 ms.
- A relay sends a whole unsaved page as `ForwardPage`. A home that has those steps already compares one checksum.

## A crowd's opens

600 opens took 7.6 s, and 5.9 with the release. Merges had three quarters of the processors, which had saved no typist's key. They now have all.

| `bench open --nodes 3`, the last open, s | a18607f3 | Five threads of seven | All seven | All seven, and one merge for each download |
| --- | --: | --: | --: | --: |
| 270 laptops, 900,000 characters | 6.6 | 6.7 | 6.5 | |
| 130 laptops, 2 million characters | 6.6 | | 6.1 | 5.9 |

So opens are no slower than the release's here. But **this does not prove that the limit was the cause** at full size: on seven cores, the nodes and the sockets filled the other two.

An open is still not halved. Merging is two thirds of all the processor time, and no method has over 6% of its samples. Merging a download only at its end saved 5% of that,
and would lose the whole download with its connection. It was one line, and was not kept.

## At full size

These are [single runs of a8dd59ee](../runs/final-figures.md) on 32 quiet cores, and every target is missed. One reporter was saved in 231 ms. Fifty were saved in 6.0 s and on every screen in 19.0 s,
and the others' seen p99 was 13.8 s. 600 opens took 9.1 s, and 10.8 s while people typed. So giving merges all the processors did not bring back the release's 5.9 s.

## What is left

- On a cluster that has just started, the nodes' compilers take as long as their core threads: 8.3 s against 8.7. Pages were admitted twice as fast at the end of a return as at its start.
- A home that is behind decodes saved pages on its core thread, which was 15% of the homes' samples.
- An overdue round of pledges still sends a page's steps in rows to a home that has not voted. That was 2% of the homes' samples.
- One backlog's save did not change: 0.56 s before and 0.48 after, back to back. We did not find why it was quicker at 84e0c135.
- Merges at a lower priority would leave the nodes their processors. We did not try it, since on a full machine that would starve an open.
