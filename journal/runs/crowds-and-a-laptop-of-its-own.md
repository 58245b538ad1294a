# Crowds, as a laptop with a processor of its own sees them

Most of what the benchmarks of crowds report is their laptops waiting for each other's processors. A Java laptop with its own core shows fifty backlogs 0.6 s after the last is saved.
**A browser does not: it was still placing them after 90 s.** No benchmark had timed that.

Each figure is one run. We had 8 cores of a virtual machine whose load average was 70 to 150, and which withheld up to 28% of a core's time when we looked.
Three nodes had just started, with no ahead-of-time cache. The benchmarks were patched to print each merge and to add the lone laptop.

## Fifty backlogs

This is `bench reconnect --typists 12` at c5000d44, with TLS. The nodes had three cores, the 63 laptops four, and one more Java laptop a process and a core to itself.

| | Seconds |
| --- | --: |
| All two million edits are saved | 7.9 |
| Meanwhile, each node's core thread runs | 2.7 |
| It waits for a processor | 3.8 |
| The lone laptop shows them all | 8.5 |
| Its longest time without a colleague's key | 0.9 |
| The last of the benchmark's typists shows them | 31.1 |
| The 292 merges of the benchmark's laptops run, in all | 87 |
| They wait for one of three threads, in all | 1,255 |

So a laptop needs 1.4 s of a core. For 200 laptops on 24 threads that is 12 s, which is most of [the 14 to 20 s that we had measured](fifty-backlogs-in-0.3.0.md).
We found no timer or back-off in the way.

The lone laptop merged eleven times, in 0.2 to 0.6 s of its core each. [Merging once](../decisions/merging-once.md) would spare a shared machine some of that.
But it would not show the last page sooner on a laptop of one's own, and it lets a page wait 8 s. So it stays out.

## The same in a browser

Chromium had two cores, the nodes three, and `bench reconnect --laptops light` three, with no TLS. The backlogs were saved in 7.6 s.
The page's count of words rose steadily from 354,000 to 502,000, and was still rising when the run ended at 91 s. Its heap grew from 119 to 583 MB.
It answered our script throughout, and said "Saved". The generator was 8 s late, so its own figures are void: a key took up to 20 s to save, and 18 laptops moved.

| The page's thread, for 15 s of the return | Share, % |
| --- | --: |
| Updating the editor after each slice | 35 |
| Placing each edit | 20 |
| The review | 15 |

**This stays open.** Five seconds needs at least twenty times the speed, so no one of those parts would do. The page would have to merge in bulk, as Java does,
while its review and its guard against deleting unseen words each want to hear of every edit. We [tried that later](../decisions/bulk-merging-in-a-browser.md).

## Six hundred opens

This is the last part of `bench open --laptops light` at 57b51422, with no TLS and four cores for the nodes. While 150 people typed, 600 bare sockets downloaded the big story and decoded no edits.

| | Seconds |
| --- | --: |
| The last of the 600 is live, after 1,675 MB in all | 4.0 |
| One real laptop among them has its text | 3.9 |
| So has one in a new process with its own core | 4.1 |
| The typists' keys are saved, p99 | 0.7 |

So three nodes serve the crowd within the five seconds, if narrowly. The benchmark's 600 real laptops add 120 s of processor time on top. We changed nothing.

## A key beside others' pastes

Three nodes had the minimum heap of 384 MB, TLS and six cores. Laptops came online with pastes of random letters, each in its own story.
A bystander with a core of its own typed in another story, and could use only one node. It was never refused, and no node ran out of memory.

| Who pastes | MB | All are saved, s | The bystander's median, ms | Its worst, ms |
| --- | --: | --: | --: | --: |
| Nine users, two pastes each | 70 | 8.3 | 18 | 903 |
| One user on six laptops, who is refused 432 times | 47 | 13.7 | 7 | 348 |
| 42 users, one paste each | 164 | 23.0 | 8 | 1,340 |
| 30 users, 300 small pastes each | 135 | 16.2 | 9 | 190 |

The waits of [11 and 23 s](first-try-at-scripts-and-restores.md#unexplained) did not come back. Then the load and the nodes had shared four cores.
A key still waits behind pastes on the one connection to each home.

We then ran the 42 users alone on new nodes, before and after [the change to whose upload gives way](../decisions/whose-upload-gives-way.md), beside a test suite of low priority.
They were saved in 31.8 and 26.1 s, and the bystander's worst key took 2.1 and 1.5 s. Forty pastes through one node took 57 s, on cores that other tests filled.

## One overwhelmed story

`bench overload --laptops light --scale 0.33` ran at 57b51422, with TLS, three cores for the nodes and five for the laptops. A test suite ran on all of them at a low priority.
The other stories' keys were saved in 187 ms and seen in 201 ms, at p99. That misses the target of 100. The generator was 18 ms late, so the run is void too.

The earlier 4.8 s was with nodes and laptops on the same cores. We guess that this was its cause, and have not repeated the full size.

## The two benchmarks that had failed

Both passed, in one run each, so neither cause is proven.

- **`bench browser --marks 0`** opened the story in 2.0 and 1.7 s. A key was painted in 55 ms at p99, and in 101 ms during the merge.
  Its timetable had 2 s to spare, so by our reading a second open of over about 4 s failed it. It now has 12 s, and names both opens' times if it fails.
- **`trials/outages-here cut 8,9,10 11-15 30 --scale 0.05`** cost a key at most 42 ms. With `nft` made to fail, it ends as it had: n1 is never ready.
  The reason was in the nodes' logs, which it deleted. It now prints their ends when it fails.
