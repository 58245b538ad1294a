# A crowd that a node could not catch up with

A node that waits to catch up with a home's report now rechecks only the one author that it last
lacked, not every author after every message. With 1,500 typists in one story, that took the other
stories' save p99 from 11.7 s to 151 ms, which still misses the target of 100.

## The problem

`bench overload` had passed at a tenth of its size. Its first run at full size, with 1,500 typists
in a story of 20M characters, collapsed. That story saved nothing for 20 s at a time, and recovered
only when the typing stopped. The other stories' p99 was 11.7 s, presumably because about 3 in 100
of them have two homes in common with it. Nothing was lost, and nothing was refused.

## What it was

The waits fell by a second each second, so this was a standstill and not a queue. The story's homes
had hung up on each other for not answering.

Our first guess was memory: a home that is short of it refuses large offers, and a retry is larger
than what it retries. No node had refused anything. The second was packets, and we nearly built a
window for guests' offers.

The same typists in a story of 200,000 characters collapsed as well, which made a run short enough
to profile. Guests spent 30 to 47% of their core thread in `CatchUpTargets.check`, and a home 27%.
After every message, a node that was waiting to catch up with a home's report (for [the read
quorum](read-quorum.md)) compared it with its copy, author by author. With 150 authors and a wait of
milliseconds, nobody had noticed. With 1,500, a node that fell behind got slower; its laptops timed
out and opened the story elsewhere, and each open was another report to wait for.

## The fix

`CatchUpTargets` now remembers one author's steps that it lacked, and goes through the report again
only when those have come (16b51d4). It changes the cost and nothing else: the simulator's 102,000
seeds have the same fingerprints before and after.

One run each, on 30 nodes, two to a machine of 2 cores:

| | Before | After |
| --- | --: | --: |
| The other stories: saved p99, ms | 11,700 | 151 |
| The other stories: seen p99, ms | 11,100 | 224 |
| The crowded story: saved p50, ms | 13,500 | 33 |
| The crowded story: saved p99, ms | 24,000 | 630 |
| A runaway script beside them, characters a second | 600,000 | 1,300,000 |
| All nodes, cores | 15.4 | 9.1 |

## What is left

The others still miss their 100 ms, on these small machines. A report lists every author, and each
open asks three homes for one; that took a fifth of a home's thread during the collapse. A report
could list only what the asker lacks.
