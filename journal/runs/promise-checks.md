# Checks of the promises

A reviewer who wrote none of the product repeats one check of [the promises](../../docs/promises.md),
against their wording at dde8ae29, and every run is recorded here. At dde8ae29 no run lost a saved
edit, but **promises 7, 15, 19 and 25 were broken**. At 8c8e7de8 one run of a larger check broke none.
In four later runs **a refilling disk was too slow for promise 7**. The last, at eaae441b, had its fix.
After a second fix, one run at 29a80759 broke none, but a refill had only 0.3 s to spare.
At b896882c **promises 7 and 25 were broken**, and new rounds and scripts broke 15, 19 and 22.
At 34eb062b one full run broke none, but a refill had only 0.14 s to spare.
At 64dff860, eb054889 and 18a56aa1 **promise 7 was broken**, on cores of which a hypervisor withheld up to 45%. All else held, by a stricter judge.
At 1a964505 **promise 7 was broken with little withheld**, and other runs and scripts broke 15, 25 and D15.
At d836722a a short run **broke 21**: a late PUT undid a newer one, just after a restart.
At 3f7c976d one poll **broke 19**, and the first saves after a blackout **broke 14's five seconds** on busy cores.
At 561564b2 a short run **broke 25**, by a known bug.
At e0c1a882 **promises 14 and 31 were broken**, by two bugs that were then fixed, and at cee4bd1f **a kill missed its second**.
At 50b17c63 **a customer lost kills**, which was then fixed. [The last whole run](#seed-28566-at-c7072d83), at c7072d83, lost nothing, and **broke promise 7** on full processors.

The check is [`trials/promises`](../../trials/promises/README.md), and shares no code with the product. It starts each node
as a process in its own network namespace, with TLS and HAProxy. In each round it causes one fault,
or a mix, while 200 laptops type, scripts PUT, editors sign off and two wire systems poll. It records
what clients send and get back, and judges that record. A full run has 55 rounds (29 at dde8ae29), and ends by
restoring a backup. A seed fixes the order of faults but not their timing. No seed was rerun to make
it pass. [An earlier check](../decisions/independent-check.md) used other drivers.

## Runs

Add a row for each run. All had 8 cores, or for seeds 2102 to 2203 and from 2311 on 10, of a machine whose other cores were busy. The aim is for those
cores to be 60% busy in the calm round, and every run but seeds 2501 and 2507 was above that.

| Commit | Seed | Nodes | Rounds | Edits | Busy in calm, % | Slowest match, s | Promises broken |
| --- | --: | --: | --: | --: | --: | --: | --- |
| dde8ae29 | 1 | 9 | 24 | 165,427 | 100 | 2.2 | 19, 25 |
| dde8ae29 | 2 | 9 | 28 | 291,373 | 96 | 3.9 | 15, 19, 25 |
| dde8ae29 | 3 | 6 | 29 | 213,646 | 79 | 10.6 | 7, 19, 25 |
| dde8ae29 | 4 | 6 | 29 | 218,317 | 82 | 6.1 | 7, 19, 25 |
| dde8ae29 | 5 | 6 | 11 | 27,330 | 74 | 2.7 | 25 |
| dde8ae29 | 2101 | 6 | 29 | 198,317 | 67 | 4.7 | 19, 25 |
| 8c8e7de8 | 2102 | 6 | 38 | 290,605 | 68 | 3.3 | none |
| 0a3bc8d3 | 2103 | 6 | 38 | 284,324 | 72 | 7.5 | 7, 25 |
| 3add8f22 | 2104 | 6 | 38 | 288,889 | 76 | 5.2 | 7, by the mended judge |
| 497a4536 | 2201 | 6 | 38 | 296,128 | 77 | 5.1 | 7, by the mended judge |
| eaae441b | 2202 | 6 | 48 | 366,542 | 65 | 6.9 | 7 |
| 29a80759 | 2203 | 6 | 48 | 352,593 | 74 | 4.7 | none |
| b896882c | 2301 | 6 | 48 | 405,663 | 91 | 13.0 | 7, 25 |
| b896882c | 2305, with `MACHINES` | 6 | 28 | 238,397 | 82 | 5.5 | 7, 15 |
| 64db7fc7 | 2308 | 6 | 15 | 79,963 | 85 | 3.0 | none |
| 772970b7 | 2310, with `MACHINES` | 6 | 16 | 85,797 | 85 | 3.1 | none |
| 34eb062b | 2311 | 6 | 48 | 381,213 | 81 | 4.9 | none |
| 64dff860 | 2401 | 6 | 48 | 479,518 | 88 | 18.1 | 7 |
| eb054889 | 2402, with `MACHINES` | 6 | 29 | 222,914 | 85 | 11.1 | 7 |
| 18a56aa1 | 2403 | 6 | 34 | 268,308 | 82 | 18.8 | 7 |
| 18a56aa1 | 2405 | 6 | 8 | 64,651 | | 2.0 | none |
| 1a964505 | 2501 | 6 | 48 | 378,703 | 58 | 20.8 | 7 |
| 1a964505 | 2502, with `MACHINES` | 6 | 29 | 186,034 | 97 | 8.7 | 7, 25 |
| 1a964505 | 2503, with `MACHINES` | 9 | 3 | 22,830 | | 3.0 | 15 |
| 1a964505 | 2504, Firefox | 6 | 5 | 15,822 | | 1.6 | none |
| d836722a | 2505 | 6 | 8 | 31,763 | 61 | 1.4 | 21 |
| 19395133 | 2506 | 6 | 48 | 349,031 | 71 | 13.9 | 7 |
| 202bd5a6 | 2507 | 6 | 48 | 357,052 | 56 | 6.7 | 7 |
| 202bd5a6 | 2508 | 6 | 48 | 353,167 | 69 | 11.5 | 7 |
| 41cb6477 | 3006, with `MACHINES` | 6 | 6 | 24,176 | 91 | 4.1 | 14 |
| 3f7c976d | 3007 | 6 | 31 | 177,762 | 68 | 4.7 | 19 |
| 3f7c976d | 3008, with `MACHINES` | 6 | 5 | 25,483 | | 3.2 | 14 |
| 561564b2 | 3009, with `MACHINES` | 6 | 12 | 65,177 | 94 | 4.1 | 25 |

From seed 3006 on, runs had 16 cores. [Seeds 3001 to 3005](#the-check-of-the-ledger-and-the-witnesses) tried the check itself, on four.

## Seeds 1 to 5, at dde8ae29

The driver was still growing: seeds 1 and 2 lacked some kinds of round, and their calm round came
while the nodes were warming up. Seed 5 had half the typing. Two partial runs, made while the driver
was being written, are not in the table. Both broke 19 and 25 only.

- **7, the five seconds.** 36 stories were late in three rounds, with the cores nearly full. In each,
  the only late copy was on a home that had just lost its disk.
- **15, dead nodes are replaced.** In seed 2 a dead node was not replaced in 150 s. It hosted
  ZooKeeper, and another member had been wiped 15 s before. The driver then waited 10 s before that
  fault, so seeds 3 and 4 say nothing about it. That wait was removed before seed 2101.
- **19, the feed.** In each full run, 1 to 6 items were listed and later called withdrawn.
- **25, list and search.** 14 to 21 answers in a run claimed to be whole and were over 3 s old. The
  worst was 12 s old.

## Seed 2101, at dde8ae29

The run took 465 s. Laptops typed 399 keys a second in the calm round, and the cores were up to 97%
busy in other rounds. It broke the same two promises as the earlier full runs all did, and showed no
new kind of failure. Causes below are inferred from the record's times, and were not staged again.

**19 was broken 6 times in 17,974 cases, by two items.** Each release was listed when its embargo
ended, and a customer fetched its words. Its story then said that it never went out. One of the two
also answered 410 three times, to customers whose feed had just listed it. A correction and an update
had been sent 38 and 50 ms before the embargo ended, and were acknowledged 233 and 293 ms after it.
That fits the known cause: a node decides that a sign-off withdraws an item before it saves it.

**25 was broken 15 times in 787 cases.** Each search claimed to be whole and was over 3 s old.

- 14 were 3.1 to 4.6 s old. That fits the known cause: the indexer's waits add up to more than 3 s.
- One was 8.8 s old, and came from a node that had been cut off for 12 s. It said `partial` during the
  cut, and still 0.9 s after the heal. At 1.2 s it claimed to be whole, and found a story by a word
  that had been removed during the cut. An earlier run showed the same after a rack's cut. The likely
  cause is that a node counts a shard as covered before it has caught up and indexed what it missed.

**The slowest match took 4.69 s**, with the cores 93% busy, after a mixed round in which one node lost
its disk, one was killed and two had one-way cuts. That is within promise 7 by only 0.3 s. Promises 7
and 15 held in this run on the same code that broke them before, so this does not clear them.

Promises 1 to 16, 18, 20 to 22, 24, 26 and 28 held. All 297 refusals were retryable.

## The rounds for known bugs

Nine rounds and a harder restore were added after dde8ae29. No limit, timing or workload of the
earlier rounds changed. The new ones were tried in short runs, with 20 to 40 laptops on a machine that
was overloaded, so their times mean little.

| Round | What it showed at dde8ae29 |
| --- | --- |
| `crossed-sign-offs` | 19: updates of killed or held items went out. |
| `large-pastes` | 7: 18 of 64 keys were late. One was still not on its homes after 90 s, which also broke 6. |
| `abandoned-puts` | 21: "guilty" replaced a later "not guilty". |
| `flipped-bit`, `cut-log` | 12 and 21: 344 old reads. |
| `copied-over` | 14: the node stopped at every start. |
| `hostile-callers` | 16 and 17: a node ran out of memory, a story was emptied, and a reporter got an admin's token. |
| `slow-line` | 3: the paste had not reached a colleague after 60 s. |
| `states-and-comments` | Nothing. Only `--doctor` shows that its judgements can fail. |
| The restore | 3, 7 and 24: four laptops never saved again. 15: with host names, a dead node was not replaced. |

Two rounds were made harder because they first passed at dde8ae29. Other nodes noticed a damaged log,
so all are now frozen. And 48 large pastes almost fitted in memory, so there are 64. No run provoked
[the gap in a snapshot](../bugs/replication/gap-in-a-snapshot.md), which is a race.

Short runs on later code:

| Commit | Seed | Rounds | Promises broken |
| --- | --: | --: | --- |
| 72ebc169 | 1 | 6 | 21 and 24, by an abandoned PUT. 19, see below. |
| 72ebc169 | 1 | 4 | 7: after `copied-over`, a home matched at 5.7 s, with the cores 99% busy. 19, see below. |
| 3f56cf03 | 3 | 11 | 21 and 24, by two abandoned PUTs |
| a8fdf636 | 4 | 5 | none. Abandoned PUTs had been fixed, and three of the rounds were theirs. |

**The judge of 19 changed twice, to follow docs/wire.md.** [A second reader](changed-tests.md#a-last-reading-of-all-changes-since-dde8ae29)
found the judge looser, and the frozen promise not weakened.

- A hold, a kill or a higher revision withdraws across the whole item, and not only what it follows.
- A sign-off that is named in `tooLate` may go to no customer, if it was stopped under embargo. If one
  got it, all must. This change came after the two runs at 72ebc169 had failed. In the first, an update
  was sent 48 ms before a release's embargo ended, and saved 67 ms after. Nobody got the release, and it
  was not called withdrawn. By reading, it had been marked due and was then found stopped. Those
  records lack `tooLate`, and the second was not traced. The frozen promise says that an item
  superseded under embargo is never listed, so it allows this.

## Seed 2102, at 8c8e7de8

The run took 826 s, and **everything that it checks held**. It was run once. Laptops typed 397 keys a
second in the calm round, and the cores were up to 97% busy in others.

- The slowest match took 3.32 s, both after `copied-over` and after `large-pastes`.
- Under attack, the slowest honest key was saved in 0.9 s.
- Five of 2,960 sign-offs were named in `tooLate`. All five went to every customer, so the run did not
  need the second change above.
- 501 of 2,070 lists and searches said `partial`, which promise 25 allows. None of 33 did in the calm round.
- All 2,584 refusals were retryable: 2,171 by a home that was still copying, and 413 "the desk is busy".

One run does not clear promises 7 and 15, which also held in some runs at dde8ae29.

`--doctor` first caught 65 of its 68 spoilings of this record. The other three were meant to delay or
hasten a key, and had picked a change of a field. They now pick a key, and all 68 are caught. On the
short run of seed 3 it missed the replaced slug, since nobody had set one in the story that it spoils.

## Seed 2103, at 0a3bc8d3

The run took 799 s, and **broke promises 7 and 25**. It was run once. Laptops typed 394 keys a second
in the calm round. All else that it checks held, and all 2,044 refusals were retryable.

**25 was broken once in 1,496 cases, by a new bug.** A list claimed to be whole, and lacked a story
that had been saved 9 s before. The same node's next list, 1.2 s later, had it.

- In `lone-witness`, the story was saved while one node was cut off. A second was then frozen, and a
  third lost its disk. The list was asked of that third node, about a second after the frozen one woke.
- `Shard.onRoundEnded` keeps rounds from before the home is in sync, and `Shard.caughtUpAt` gives the
  end of the first. One round proves enough only for a disk that has lost nothing. This one's first
  rounds were with the home that had been cut off. So it names a time at which it lacked the story, and
  the search does not wait for the index to read it.
- A scripted scene with those faults confirms the wrong time: the home claimed to have been caught up
  for 606 ms, and had had the story for 5 ms. The scene has no index, so the last step is by reading.
  The record does not say which home answered for the shard.
- [A fix followed](../bugs/search/search-whole-on-a-home-that-missed-edits.md), in 3add8f22: a shard forgets its
  rounds whenever its state changes. The reviewer tried to break it by reading, and found no wrong answer.
  It also forgets the round that put the home in sync. So a list or search that is asked of that home just
  then waits for the next round, about a second at most. That cost was not measured.

**7 was broken 7 times in 3,542 cases, all in `wiped-disk`.** Seven closed stories of under 2,000
characters were still missing from the refilling home after five seconds. They matched after 5.7 to
7.5 s, with the cores 82% busy. The other two homes agreed, and every open story matched within 3.0 s.

- This is [the slow refill](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md), but far below the
  thousands of stories at which that was measured. About 450 had been typed in or filed, not counting
  those of other scripts or the feed's records, and the node was a home of half the shards.
- Most of its stories had matched by 3.0 s, and the last eleven came over the next 4.5 s. The logs do
  not say why. The node also hosts ZooKeeper, and became the controller 3.1 s after its start.
- The same round took 2.3 s with seed 2102. Nothing shows whether the code or chance made the difference.

**With one rack gone, lists and searches were whole.** The live nodes gave 15 answers during the outage
of `rack-loss`, each within 0.2 s. The judge counts only those after the first five seconds. In
`rack-cut`, all 17 answers on the larger side were whole, and all in the rack that was cut off said
`partial`. These are small samples. Over the whole run, 397 of 1,990 answers said `partial`, and none
of 33 in the calm round.

## Seed 2104, at 3add8f22

The run took 814 s, and **the judge found nothing broken, but promise 7 was very likely missed twice**.
It was run once. Laptops typed 398 keys a second in the calm round, and all 2,533 refusals were retryable.

- The judge reports 7 if a poll that begins after five seconds finds a difference, or if no match is
  answered within seven. Polls are 200 ms apart, and here the limit fell between two of them.
- In `forgery`, a refilling home still lacked a story of 2,286 characters when asked at 4.996 s. It had it
  at 5.23 s, with the cores 91% busy. In `wiped-disk` the same home lacked the same story at 4.977 s, and
  had it at 5.20 s, with the cores 70% busy.
- This is the slow refill of seed 2103 again, which is still open. `copied-over` took 4.7 s for the same reason.
- 25 held in all 1,536 cases, which include a round of `lone-witness`. It also did with seed 2102, before
  the fix, so the run alone does not prove the fix.

## Seed 2201, at 497a4536

The run took 859 s, and **broke promise 7 once in 3,554 cases**. It was run once. Laptops typed 391 keys
a second in the calm round, and all 2,641 refusals were retryable.

- In `states-and-comments`, a refilling home lacked a story when asked at 4.88 s, and had it at 5.09 s,
  with the cores 82% busy. `forgery` took 4.98 s for the same reason. This is
  [the slow refill](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md).
- The judge again passed it. **It now counts only a match that was answered within five seconds**, and so
  fails this record and that of seed 2104. Polls are 40 ms apart just before the limit.
- No PUT, revocation or archive needed one of the documented limits to excuse it. The slowest save
  took 0.5 s in an outage, and 1.1 s under attack. 509 of 2,395 lists and searches said `partial`, and
  none of 33 in the calm round.
- Six of 3,153 sign-offs were named in `tooLate`. Four went to every customer, and two to nobody, which
  the frozen promise allows. Nodes now vote on such a sign-off, so **the judge no longer allows it**.
- A dead node's shards took 72 s to move, with `--replace-after 20s`. It hosted ZooKeeper. When a second
  host restarted, the move stopped, and the whole wait began again. Promise 15 names no time, but
  [it was a bug](../bugs/membership/restarts-put-off-a-replacement.md).

## Browsers, sign-ins, clocks, disks and upgrades

[Ten rounds](../../trials/promises/README.md#browsers-sign-ins-clocks-and-disks) were added after seed 2201. No limit,
timing or workload of the earlier rounds was eased. Before the full run below, these short runs had 8
to 24 laptops, on cores that other work kept 83 to 100% busy. So they say little about the five seconds.

| Commit | Seed | Nodes | Rounds | Promises broken |
| --- | --: | --: | --: | --- |
| 497a4536 | 1 | 3 | 4 | 7: a refill after `upgrade` took 11.4 s |
| 497a4536 | 1 | 3 | 4 | 5, by the driver, which did not count some of its own edits |
| 497a4536 | 2 | 3 | 6 | none |
| b5f1d778 | 4 | 3 | 6 | 7: that refill took 12.0 s |
| b5f1d778 | 5 | 3 | 6 | 9, by a wrong rule of the driver: see below |
| fb53cbfd | 2202 | 6 | 12 | 7: that refill took 6.1 s. 16, by the driver: see below. |
| d69b271f | 2203 | 6 | 16 | 7: that refill took 9.6 s |
| 299d2fa9 | 2204 | 6 | 8 | none |

- **The refill after `upgrade` missed the five seconds in all four runs before [its fix](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md).**
  With the fix it took 3.1 s, in one run. Every node has just restarted then,
  and the time counts from the moment that the empty one listens. There were only a few hundred small stories.
- The driver first required every key to go beside the character left of the caret. But a caret on a deleted
  character stays there, and colleagues' words can come in before it. The rule now holds only after the
  user has typed or gone to the end.
- Eight tokens were accepted 50 ms after they expired. Those tries had run on into the next round, and
  went to nodes whose clocks were 124 ms slow. They now end within their own round.
- Four more runs did not finish. Two were mistakes in driving Chromium. In the other two a browser was killed within
  seconds of signing in, and did not show its story. The one that was looked at asked for a new sign-in,
  since Chromium writes local storage late. The driver now waits for that write.
- In seed 2203, browsers made 804 edits, and no delete took an unchosen character. That is too few to rule
  out a bug that shows once in a thousand. All 11 sign-offs in `tooLate` went to every customer.

**Each new judgement was seen to fail** on a bug that was planted in a copy of the product:

| Planted bug | Promise reported |
| --- | --- |
| The editor does not check what a delete takes | 8 |
| A page says "Saved" while offline | 1 and 12 |
| Half of the marks are hidden | 27 |
| One spike does not count | 29 |
| A thread is resolved despite an unseen reply | 30 |
| A user gets the lowest role of their groups | 23 |
| A stolen code is accepted | 23 |
| Connections outlive their tokens by 3 s | 16 |
| A revocation allows for no difference of clocks | 22 |
| A cursor keeps the time of a fast clock | 19 |
| The log is not fsynced | 1 and 17 |

The first was missed until the browsers met at the end of the story more often. Earlier forms of the second
and the tenth were missed too, and by reading they changed nothing that a client sees. Nothing was planted
for `upgrade`, `clocks-jump` or `hostile-in-an-outage`, which use the earlier judgements. `--doctor` caught
each of its 79 spoilings in at least one of the records of seeds 2201 to 2203. None of those has every round.

## Seed 2202, at eaae441b

The first run of all 48 rounds took 1,124 s, and **broke promise 7 in 17 of 5,452 cases**. It was run once,
by a second reviewer. Laptops typed 403 keys a second in the calm round. All else that it checks held.

All 17 were closed stories of under 3,000 characters, on the node that loses its disk in `browsers+upgrade`.
It still lacked one when asked at 6.59 s, and eight were seen missing after the limit, so slow polls do not
explain it. The time began 1.5 s after that node listened. Open stories matched within 4.1 s.

| Round with a lost or old disk | Slowest match, s | Cores busy, % |
| --- | --: | --: |
| `browsers+upgrade` | **6.93** | 94 |
| `old-disk` | 4.93 | 93 |
| `wiped-disk` | 4.91 | 87 |
| `copied-over` | 3.07 | 77 |
| `flipped-bit` | 2.58 | 93 |
| `mixed` | 2.46 | 92 |
| `states-and-comments`, `cut-log` | 2.09 | 72, 93 |
| `forgery` and the three with a lone witness, whose refills began earlier | 1.2 to 1.9 | 85 to 92 |

So [the refill's fix](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md) is not enough. The three slowest came
within 30 s of other homes' restarts, so cold sources are the likely cause. That was not staged, and two of
the three were the same node. In `old-disk` most of the time went on slow answers, and polls queue for four
connections to each node.

The record was also read without the judge's allowances:

- No PUT needed a limit to excuse it. No revoked user saved an edit or read a story, though 11 of 106
  revocations had unconfirmed nodes. One of 63 archives had them in two racks, and no probe of it was served.
- The slowest save took 0.7 s in an outage, and 0.4 s under attack. All 5,559 refusals were retryable,
  but for three more of expired tokens.
- 398 of 2,858 lists and searches said `partial`, and none of 37 in the calm round.
- 13 of 4,166 sign-offs were named in `tooLate`, and each went to every customer. Six of those had been followed
  19 to 57 ms before their embargo ended, with clocks within 250 ms. Three had been followed up to 4.3 s before, but the
  node that was two hours fast was already listing them.
- Items were listed before their embargo 53 times, all in the two rounds whose clocks are seconds or hours off.
  Promise 19 allows that.
- Browsers made fewer than 400 edits, which cannot rule out a rare wrong delete.

`--doctor` first caught 78 of its 79 spoilings of this record. The other put a key back into one story that had been
deleted from another. It now takes the key from the same story, and all 79 are caught. No judge changed.

### The documents against the frozen list

These promise less at eaae441b than at dde8ae29, and not only in availability:

| Promise | What is less |
| --- | --- |
| 19 | A kill that a node takes under embargo may lose the vote, if the embargo ends before it is saved. |
| 4, 12 | A machine that is reverted with its memory is a limit at any setting. Only design.md had named it. And 12 no longer says that a second home must be dead. |
| 24 | Laptops resend only to a cluster with their desk's id, which an older backup lacks. |
| 17, in wire.md | One editor can use up a story's room for sign-offs. Every editor's correction is then refused for good, and later holds too. |
| 8, in editor.md | A delete leaves selected words that have been on the screen for under a second. |

Promises 2 and 14 gave up availability after a reboot or a suspension, which the list allows. No round does either.

## Seed 2203, at 29a80759

All 48 rounds took 1,055 s, and **everything that the run checks held, promise 7 by only 0.3 s**. It was run once,
by a third reviewer. Laptops typed 406 keys a second in the calm round. No judge had changed since seed 2202.
The earlier short run with this seed had other rounds and older code.

| Round with a lost or old disk | Slowest match, s | From when the node listened, s | Cores busy, % | With seed 2202, s |
| --- | --: | --: | --: | --: |
| `browsers+upgrade` | 4.67 | 5.0 | 98 | 6.93 |
| `forgery` | 4.21 | 5.7 | 81 | 1.47 |
| `wiped-disk` | 3.80 | 5.0 | 82 | 4.91 |
| `old-disk` | 2.86 | | 89 | 4.93 |
| `flipped-bit` | 2.86 | | 93 | 2.58 |
| `cut-log` | 2.73 | | 94 | 2.09 |
| `states-and-comments` | 2.56 | | 91 | 2.09 |
| `copied-over` | 2.36 | | 76 | 3.07 |
| `browser-review` and the three with a lone witness, whose refills began earlier | 0.7 to 1.5 | | 84 to 92 | |

**This does not clear the slow refill.** The five seconds count from the last key, which in the first three rounds came
0.3 to 1.5 s after the emptied node listened. In `forgery` that node still lacked a closed story of 1,303 characters
5.4 s after it listened, so the round might have failed if typing had stopped sooner. In all three the last copy was
a small story on the emptied node. The rounds also came in another order: `browsers+upgrade` was the 14th and not
the 23rd, so it had less to copy. The run cannot show whether [the second fix](../bugs/five-seconds/big-stories-slowed-a-refill.md) helped.

The record was also read without the judge's allowances:

- No read of a PUT needed a limit to excuse it. No revoked user saved an edit or read a story, though 9 of 107
  revocations had unconfirmed nodes, two of them in several racks. No probe of the 61 archived stories was served.
- The slowest save took 1.1 s in an outage, and 0.4 s under attack. All 2,385 refusals were retryable,
  but for three more of expired tokens.
- Laptops answered 167 edits with an error, 163 of them deletes, in calm as under faults. The record does not keep
  the reasons. Most likely a colleague had just shortened the text.
- 510 of 2,704 lists and searches said `partial`, and none of 36 in the calm round.
- 9 of 4,029 sign-offs were named in `tooLate`, and each went to every customer. Each had been followed 27 to 51 ms
  before its embargo ended, and that was acknowledged after the end. One was followed by a hold, which took four tries.
  The judge allows this, but it is the limit that promise 19 has gained since dde8ae29.
- Items were listed before their embargo 34 times, and listed items got 403 25 times. All were in the two rounds whose
  clocks are seconds or hours off, which promise 19 allows.
- No poll of the feed reported a `delayed` item, so that part of promise 19 was not tried.
- Browsers made 370 edits, which cannot rule out a rare wrong delete.

Of [the documents that promised less](#the-documents-against-the-frozen-list), promises 4 and 12 have their conditions back.
For 17, a story now keeps 8 MB for other editors' sign-offs, but can still be filled. The rows for 19, 24 and 8 stand.

## Seed 2301, at b896882c

All 48 rounds took 1,327 s, and **broke promises 7 and 25**. It was run once, by a fourth reviewer, on 8 cores where the last
runs had 10. Laptops typed 403 keys a second in the calm round. No judge had changed since seed 2202.

**7 was broken 94 times in 5,520 cases.**

- 91 were in `browsers+upgrade`, with the cores 100% busy. The emptied node was seen to lack 31 closed stories of under 4,600
  characters after the limit, the last at 12.5 s. This is [the slow refill](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md).
  For the other 60 only the answer was late. The driver held many of those polls back, since it counts a browser's unsaved
  edits against every story.
- In `large-pastes`, three single keys took 5.1 s to save.
- The next slowest refills took 4.8, 4.7 and 4.4 s.

**25 was broken 4 times in 2,329 cases, by a new bug.** Up to 41 s after `clock-hours-off`, lists from that node's rack
claimed to be whole, and lacked four of the latest stories. `IndexInput.changedAtMillis` takes the node's time even if that is
far behind the author's, and the index keeps it. On three idle nodes, a clock that was ten minutes slow for 5 s kept a new story
off that node's list 35 s later. With a right clock it came first.

A second checker, which shares no code with the judge, read the record without the judge's allowances:

- All that anybody had been shown was in every later read, and no deleted character came back, in 21,955 reads.
- No read of a PUT went back or needed an excuse. No revoked user read or saved anything.
- Each customer got exactly the sign-offs that were not withdrawn. None of the 12 in `tooLate` had a follower that was acknowledged under embargo.
- A node that was cut off found an archived story once, in an answer that said `partial`. Promise 26 allows that.

The judge is kinder than docs/promises.md in four ways. It requires a read to have what was saved, but not what was only shown.
It excuses any late PUT without `If-Match`, and a revoked user's edit if any node did not confirm. And of each outage of 12 s,
it times only the keys of the first two seconds. All four have [since been closed](#a-stricter-judge).

## Power cuts, suspensions, full disks and Firefox

[These rounds](../../trials/promises/README.md#power-cuts-suspensions-full-disks-and-bad-lines) were added after seed 2301, and run only if asked for.
No limit, timing or workload of the others changed. Seed 2308 tried 15 of those with the changed driver.
The short runs had 10 to 24 laptops, on cores that other work kept busy.

| Commit | Seed | Nodes | Rounds | Promises broken |
| --- | --: | --: | --: | --- |
| b896882c | 2302 | 3 | 6 | 18 and 21, by a stall in a seventh round, which was stopped: see below |
| b896882c | 2303 | 6 | 12 | none |
| b896882c | 2304, Firefox | 3 | 4 | 1, 2, 5, 8, 11 and 12, by the driver and by refused keys: see below |
| b896882c | 2306, Firefox | 3 | 6 | 14, by the driver, which took a failed request for an error of the page |
| b896882c | 2307, Firefox | 3 | 8 | none |
| 64db7fc7 | 2309 | 9 | 3 | 19: see below |
| 72705266, with [its fix](../bugs/wire-scripts-and-backups/a-full-cursor-withheld-kills.md) | 2309 | 9 | 3 | none |

No saved edit was lost by a power cut, a full disk or a device's snapshot.

- **A reboot beside a lost home stops saving**, as design.md says. In seed 2302 one home lost its disk and two rebooted, and nothing
  was saved until the run was stopped five minutes later. Such rounds now end with `--trust-copy`. In seed 2305 a home rebooted while a dead node
  was being replaced. Keys waited up to 98 s, until the dead node returned, which broke 15. That round is not among the defaults.
- Seed 2305 also broke 7 26 times, by at most 0.5 s, in `rolling-reboot` and `power+two-homes-down`. The cores were 99% busy, and no copy was seen to differ after the limit.
- **A full cursor hides how much is late.** With 31 delayed items, six polls of seed 2309 said that there were no more, and lacked up to 61.
  Among those were kills in healthy shards. wire.md says that a cursor stops there, but promise 19 says that the others are listed.
  All came after the heal, and polls with 16 to 19 delayed items held.
- **In Firefox, a key beyond the BMP is refused**, with a notice. Firefox types it in two halves, and the editor takes neither. All 217 such keys
  of seed 2304 were refused. A bare editable element takes them. The keys came from WebDriver, and no real keyboard was tried.
  The driver now has Firefox send them whole. It had also read the screen too early there.
- **A machine that wakes from a suspension trusts what it knew before.** No round showed this, but a script on three nodes did. Each case
  below broke in three tries of three, and in none if the monotonic clock ran on, as in a pause.
  - It takes the edits of a user who was revoked while it slept, and they are saved (22). `WaitingOffers` takes its last ping for recent.
  - If its peers are out of reach for a moment, its lists and searches are as old as the sleep for 0.7 s, and claim to be whole (25).

## Seed 2311, at 34eb062b

All 48 rounds took 1,207 s, and **everything that the run checks held, promise 7 by only 0.14 s**. It was run once, by a fifth
reviewer, on 10 cores. Laptops typed 413 keys a second in the calm round. One judgement had become stricter since seed 2301:
a story that is read as empty before its first PUT now breaks 21.

| Round with a lost or old disk | Slowest match, s | Cores busy, % |
| --- | --: | --: |
| `forgery` | 4.86 | 88 |
| `wiped-disk` | 4.32 | 89 |
| `copied-over` | 3.55 | 84 |
| `states-and-comments` | 3.31 | 83 |
| `browsers+upgrade` | 2.39 | 97 |
| The others | 1.1 to 2.7 | 84 to 95 |

- **This does not clear [the slow refill](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md).** In `forgery` the emptied node still
  lacked a story of 1,192 characters when asked at 4.74 s. The time counts from the last key, which came 1.0 s after the heal,
  so the round might have failed if typing had stopped sooner. `browsers+upgrade`, which took 13 s with seed 2301 on 8 cores,
  was only the third round, and had little to copy.
- 25 held in all 2,374 cases, with a round of `clock-hours-off`. 526 of 3,423 lists and searches said `partial`.
- All 2,444 refusals were retryable, but for three more of expired tokens.
- The record was not read again without the judge's allowances, and `--doctor` was not run on it. The run had neither
  `MACHINES` nor Firefox, so it says nothing about power cuts, suspensions or a full cursor.

## Seed 2401, at 64dff860

All 48 rounds took 1,736 s, and **broke promise 7 in 1,034 of 5,472 cases, in 13 rounds**. All else that it checks held.
It was run once, by a sixth reviewer. Laptops typed 395 keys a second in the calm round.

The machine's other cores were overloaded, and its hypervisor withheld 28 to 45% of the check's ten in each minute from
round 30 to round 47. That was not measured before. It is the likely reason why this run was so much slower than seed 2311,
but no control was run. *Busy* has always included such time, so earlier runs may have had some too.

| Round | Lost or damaged disk | Slowest match, s | Stories seen to differ after 5 s |
| --- | --- | --: | --: |
| `browsers+upgrade` | yes | 18.1 | 40 |
| `browsers+lone-witness` | yes | 12.9 | 7 |
| `flipped-bit` | yes | 11.6 | 7 |
| `states-and-comments` | yes | 11.2 | 22 |
| `forgery` | yes | 9.8 | 3 |
| `wiped-disk` | yes | 8.6 | 1 |
| `old-disk` | yes | 7.2 | 0 |
| `blackout` | no | 10.9 | 0 |
| `mixed`, twice, and `browsers+mixed` | no | 5.3 to 9.8 | 0 |
| `rack-loss`, `two-homes-down` | no | 6.5, 6.1 | 0 |

- In 70 of those 80 stories the late copy was on the emptied node. That is [the slow refill](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md).
  In `flipped-bit` laptops still had unsaved keys after the limit.
- Where none was seen to differ, polls were answered late, by nodes that took seconds over a read. The last key was saved
  within the limit, except in `old-disk` (5.25 s) and `blackout` (5.03 s).
- 12 of 4,228 sign-offs were named in `tooLate`. The judge allows that, and the README lists it as a bug.

## A stricter judge

These changes came after seed 2401, whose record was then judged again. **It showed nothing more.** The frozen list has not changed,
so the judge now holds promises 21, 22 and 26 to docs/promises.md, which promises more.

| Promise | The judge used to | Now |
| --- | --- | --- |
| 12, 24 | Require of a read only what a laptop had called saved | Also every key and delete that anybody but its author had been shown |
| 21 | Excuse any late PUT without `If-Match` | Only against a text that was put within 250 ms of it, or while it waited for a suspended machine |
| 21 | Let a read go back from a text that had got no 200 | Only to a text that was given up, which may take effect at any time |
| 22 | Excuse a revoked user's edit if any node did not confirm | Only if those nodes are in several racks |
| 22, 26 | Excuse such nodes for the rest of the run, and for an archiving all others too | Only those nodes, and only until the next round |
| 26 | Let a node that did not confirm find an archived story | Only as it may serve it |
| 14 | Time the keys of the first 2 s of an outage | All of its 12 s. The driver then waits for those keys before it heals, for up to 10 s. |
| 28 | Look for half an insert in each read, but not for half a delete | For both |
| 19, 25 | Accept `delayed`, `partial` and 503 with no fault | Not in the calm round |

`--doctor` has 13 more spoilings for these. The old judge missed all 13, and this one caught all 93 in the record of seed 2401.

It is still kind in these ways:

- A kill that is sent under embargo, and answered after it, need not withdraw its item.
- Under most faults any read may get 503, and any search may say `partial`. Only outages and the calm round demand answers.
- In an outage, a search that gets no answer at all is not counted, since some go to the dead nodes.
- Promise 7 is not timed for sign-offs, or for the stories of most scripts.

## Seed 2402, at eb054889

The 29 rounds of `MACHINES` took 866 s, with the stricter judge, and **broke promise 7 in 91 of 2,116 cases**. All else that they check held.
The run was made once. While copies were compared, the hypervisor withheld 7 to 41% of the cores.

- 90 were in `rolling-reboot`, which matched after 11.05 s, with the cores 98% busy and 34% withheld. No disk was lost. Each rack rebooted
  before the last had caught up, so no shard could save until the third had. By their logs, that took its nodes 9.7 and 9.9 s.
  The last key was saved after 9.0 s. Seed 2305 missed this round too, by at most 0.5 s.
- One was in `full-disks`, at 5.03 s.

Two runs of four rounds, with seed 2404 at 99d215b1, then looked for the cause. Both broke promise 7 in `rolling-reboot` alone:
7.25 s with 200 laptops, and 5.76 s with 24. So most of the time is not spent on the typing. But 26 and 38% of the cores were
withheld, and a run of the tests shared them. As a control, the first was repeated at 18a56aa1 when nothing was withheld.
The round then matched in 2.32 s, and all held. That points to the processors, and does not undo the misses.

## Seed 2403, at 18a56aa1

For want of time this run had 34 of the 48 rounds, and the restore. It took 963 s, and **broke promise 7 in 170 of 3,015 cases**.
All else that it checks held, by the stricter judge. It was run once.

| Round with a lost or old disk | Slowest match, s | Cores withheld, % | Stories seen to differ after 5 s |
| --- | --: | --: | --: |
| `browsers+upgrade` | **18.8** | 26 | 14 |
| `forgery` | **11.3** | 29 | 10 |
| `browsers+mixed` | **9.2** | 22 | 11 |
| `mixed` | 4.4 | 1 | 0 |
| The others | 1.1 to 2.7 | 0 to 8 | 0 |

In 34 of those 35 stories the late copy was on the emptied node, so this is [the slow refill](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md) again.
No round missed while less than a fifth of the cores was withheld. But most of those refills came earlier, with less to copy,
and `browsers+upgrade` has missed in other runs. So the hypervisor is not shown to be the whole cause.

Seed 2405 then had seven of the rounds that were left out, with nothing withheld, and broke no promise: `abandoned-puts`,
`states-and-comments`, `flipped-bit`, `lone-witness`, `clock-hours-off`, `overload` and `hostile-callers`. These did not run at 18a56aa1:
`slow-line`, `laptops-restored`, `kill`, `pause`, `one-way-cut`, `three-way-cut` and `browsers+lone-witness`.

## Seed 2501, at 1a964505

All 48 rounds and the restore took 1,243 s, and **broke promise 7 in 131 of 5,312 cases**. The judge passed all else that it checks.
It was run once, by a seventh reviewer, who also [read the stricter judge](changed-tests.md#six-files-of-the-oracles-and-the-checks-judge-read-at-1a964505).
The hypervisor withheld 3% of the cores over the run. Laptops typed 408 keys a second in the calm round.

| Round, each with an emptied disk | Slowest match, s | Cores busy, % | Cores withheld, % | Stories seen to differ after 5 s |
| --- | --: | --: | --: | --: |
| 27, `forgery` | 6.3 | 84 | 5 | 5 |
| 40, `mixed` | 8.0 | 77 | 6 | 13 |
| 44, `mixed` | 20.8 | 92 | 17 | 31 |

- **This is [the slow refill](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md), and the hypervisor is not its whole cause.** In 48 of those 49 stories
  the emptied node had no text yet. All were under 5,000 characters. The desk had over 1,200 stories in round 27 and over 2,200 in round 44.
  In round 44 three nodes restarted while 400 shards had yet to go back to the node of `dead-node`, and the last key was saved after 8.5 s.
- A refill was then staged on three idle nodes, with 1,000 one-line stories and 2,000 sign-offs. It took 3.2 to 3.4 s on ten free cores,
  and 3.8 to 5.1 s on overloaded ones. The new process used 9 s of processor time: 4.1 s to compile, and 2.7 s on its one core thread.
  So that thread, running cold code, seems to set the pace even when cores are free.
- **15 of 4,280 sign-offs were named in `tooLate`.** The judge allows that, and the README lists it as a bug. In all, 78 items were listed although
  a follower had been sent under their embargo. Most were sent in its last 60 ms. But with nodes down or paused, a hold that was first sent
  5.7 s before the end, and a kill 5.3 s before, were acknowledged only after it. One kill was acknowledged before it, while clocks jumped by up to 3 s.

A second checker, which shares no code with the judge, read the record without the judge's allowances. All 16,189 reads of typed stories had every saved
key and delete, and nothing else that was not typed. None of 14,969 reads of a PUT went back. None of 120 revoked users read or saved anything, though
16 revocations had unconfirmed nodes. None of 64 archived stories was served or found. Every sign-off was either listed or withdrawn, and none was both.

`--doctor` **caught 92 of 93** spoilings. The other empties a restored story. Before the backup began, that story had saved only one key and one delete,
so the empty text was a right answer. That is a flaw in how the doctor picks its story, and it has not been mended.

## Seeds 2502 to 2505

Each was run once. The hypervisor withheld 5%, 7% and 3% of the cores over the first three.

**Seed 2502 had the 29 rounds of `MACHINES`, and broke promises 7 and 25.** The second checker found nothing more. Six of 1,826 sign-offs were in `tooLate`.

- **7, in 93 of 2,120 cases**, all in `rolling-reboot`. It matched after 8.65 s, with the cores 98% busy and 12% withheld, and the last key was saved after 7.1 s.
  Nodes needed up to 9.7 s to catch up. That is [a known bug](../bugs/five-seconds/catching-up-on-full-processors.md).
- **25, in 26 of 974 cases.** Every search said `partial` for over 23 s after `full-disks` had stopped all three homes of half the shards, and so throughout the calm round.
  No answer was wrong. The cores were 97% busy, and up to 30% were withheld, but it needs neither. The index is committed only once a minute, and
  a restarted node reads the rest again. On three idle nodes with 1,500 new stories of 200 words, searches were `partial` for 17.7, 14.8 and 10.6 s after all three had
  restarted and caught up. If the restart came after the commit, it was 0.7 s.

**Seed 2503 broke promise 15**, with nine nodes and 60 laptops, in `power+dead-node`. A home rebooted while a dead node was being replaced, and keys waited up to 127 s,
until that node returned. The README lists this stall as a choice. `late-items` held, but no poll had more than three delayed items, so no cursor was full.

**Seed 2504 broke nothing**, with Firefox and 100 laptops, during `mixed`, `lone-witness`, `rack-cut` and `kill`.

**Seed 2505 broke promise 21**, at d836722a, in 2 of 2,837 cases, by one PUT. It had eight rounds and the restore, with nothing withheld, and all else held.

- A script with no `If-Match` sent a text to two nodes, of which one had listened for 180 ms. The other saved it. The script's next text, sent 605 ms after the first, was saved and read.
  Then the new node answered 200, and **the story went back to the older text**. There was no balancer, proxy or pause.
- A node dates a PUT when it decodes its head, which is after the TLS handshake, and a node that has just started is slow at those. Staged with 100 other clients
  reconnecting, handshakes took 289 to 352 ms, and the newer text was undone in five restarts of five. With `X-Request-Start` it was in none.
- The request leaves the script only after the handshake, so the frozen list's limit covers this, and the judge is stricter than the documents' letter. It is the README's
  late PUT. But it takes only a restart, and the node could tell, since it knows when it accepted the connection.

## Promises that the check leaves out, at 1a964505

A script tried these on three nodes without TLS, with no other load.

| Promise | What was tried | Result |
| --- | --- | --- |
| B11 | 150 laptops typed 100 keys each at one spot of 2 million characters, while a node was killed and restarted. | Held. All 150 runs were whole, and 99% of keys were taken within 60 ms. |
| D9 | All nodes restarted with ZooKeeper's ports blocked. | Held |
| D11 | Four bad edits got errors. | Held |
| D12 | Two of three disks were emptied. | Held: 503 until `cluster recover`, and then all 150 texts and the feed. |
| D15 | `restore` was killed at several moments. | **Broken** at its start. Held at three later moments. |
| D18 | `tail` followed 90 PUTs while each node was killed in turn. Also `cat`, and empty input. | Held |
| D19 | `/metrics`, the folder's mode, and a second process on one folder | Held |

**`restore` opens every node's store before it keeps the nodes from starting.** That takes 0.2 s for three nodes, and 0.6 to 1.5 s for 30. Killed then,
it left a cluster that started as an empty desk, answered 404 for a story in the backup, and refused another restore. That happened in four tries of four, the last at d836722a.
The backup is unharmed, and can go into another folder.

B13, B14, D14, D16 and D20 to D26 were not checked, beyond what the rounds with browsers show.

## Seeds 2506 to 2508

Each ran once, with all 48 rounds and the restore. 202bd5a6 has the last change to the product. **All three broke promise 7**, in 83, 20
and 110 of about 5,400 cases, and held all else that the judge checks.

| Seed | Rounds that matched after five seconds |
| --: | --- |
| 2506 | `mixed` 5.1 s, `browsers+upgrade` 13.9 s |
| 2507 | `browsers+upgrade` 6.7 s, `wiped-disk` 5.9 s, `copied-over` 6.0 s |
| 2508 | `mixed` 5.4 s, `browsers+upgrade` 11.5 s, `wiped-disk` 7.6 s |

In each case that the judge printed, a home was refilling its disk. That is [a known bug](../bugs/five-seconds/refilling-a-disk-takes-over-five-seconds.md).
The cores were 74 to 99% busy in those rounds, and the host withheld 1% at most, so the host is not the cause.

On the same code, 12,000 new seeds of the simulator and 6,000 with `--disputes` passed. The large model was not run.

## The check of the ledger and the witnesses

The wire's judge was written again from docs/wire.md, by somebody who wrote no product code. The check also gained racing scripts, a rebuild
and four rounds of reboots. These first runs had 20 or 30 laptops on four cores that were always full, and the machine's load average
was 65 to 140 on 32 cores. So **their times say little**.

| Commit | Seed | Rounds | Promises broken | What happened |
| --- | --: | --: | --- | --- |
| df8bdfb9 | 3001 | 0 | Unfinished | The check parsed a text as JSON, and stopped. |
| 3a508c93 | 3002 | 8 | 7, 18, 19 | It found the two bugs below. Copies took up to 31 s to match. The logins that broke 19 were the check's own, in typists' slugs. |
| 1a88519f | 3003 | 4 | 7, 18, 19, 21, D2, D4, D5 | This was a copy with five planted bugs. Copies took up to 19 s. |
| 939262ff | 3004 | 4 | 7, 18, 29, 30 | The check's hand-written client still spoke protocol 1. It was stopped in `browser-review`. 18 was the first bug below. |
| e7f02c5e | 3005 | 4 | 7, 14 | With `MACHINES`. Saving took 11 s to resume after `blackout-one-dead`, and copies took up to 16 s. |

**Seed 3002 found two bugs**, which were then fixed. Neither came back in seed 3007.

- A hold or a kill that named its item's kill got 422, where the documents promised that kill as the answer.
- A request that had got 422 went out. Two racks lost their disks, and the same body was sent again after `cluster recover`. One such update lifted
  the rebuild's hold on an item that had been killed under embargo. Such a body now gets 410, unless it is dated after the rebuild.
  That remainder is a new limit of promise 18, and the judge now allows it and the 410.

**All five planted bugs were caught**, in one run, each by a message of its own.

| Planted bug | What the judge said |
| --- | --- |
| Words may follow any sign-off. | Two were both taken in one place of their item. |
| Killed words are served. | A node answered 200 after the item was killed. |
| The feed has whole versions. | An item was listed with a login that is not its signer's. |
| A rebuild holds nothing. | Words went out that were withdrawn under embargo. |
| `If-Match` always holds. | A story went back to an older text, or had one that nobody sent. |

`--doctor` **caught 99 of 116** spoilings in the record of seed 3007, and missed none. The other 17 need rounds that this run lacked.
It now empties only a restored story that had to have a key, which mends its old miss. In the record of seed 3002 it had missed two,
because it picked cases that spoiled nothing. Those are mended too.

### Seeds 3006 to 3008

Other builds and tests shared the 16 cores. The load average was about 90 for seed 3006, and fell from 80 to 30 during seed 3007.
The whole suite ran beside that run's rebuild, and beside seed 3008, which was stopped in its sixth round to make room for it.

**Seed 3007 broke promise 19 once**, in 22,425 cases. It had 31 rounds, the restore and the rebuild, and all else that they check held.

- In `mixed`, n0, n1 and n2 were paused or deaf, and n4 acknowledged a release at 46.69 s. The network healed at 47.19 s.
- A customer polled n1 at 47.51 s. It was told that there was no more and that nothing was delayed, but **it did not get that release**.
  Its next poll had it, 1.1 s later. Nothing was lost, but a kill could be as late with no alarm.
- The release was probably filed in a spare lane of which n1 had not yet heard. That is not confirmed, and no test shows it.

As first judged, three 403s in `clocks-jump` broke 19 too. Each was for an item that another node had listed, which the promise allows while clocks differ
by over 250 ms. The old judge had that allowance, and the new one had dropped it by mistake. It is back, and the same record was judged again.

The run had 1,516 sign-offs, 446 overtaken texts and 172 stops of items that never went out. Of the sign-offs that were replaced or stopped as their embargoes ended, 54 stayed in and 33 went out.

**No reboot needed an operator**, and none lost an edit or gave an old text. But **three of eight missed the five seconds**. The cores were 72 to 99% busy.

| Seconds until all was saved and read | Seed 3006 | Seed 3008 |
| --- | --: | --: |
| `blackout-one-dead` | **6.9** | **5.9** |
| `blackout-one-empty` | **6.2** | 1.8 |
| `reboot-beside-dead` | 1.5 | 1.6 |
| `reboot-beside-refill` | 2.6 | 2.0 |

### Seed 3009

It had the wire's three rounds, the four reboots, `hostile-callers`, `sign-ins` and `browser-review`. Part of the suite shared the machine, whose load average was 9 before it and 22 after.

**It broke promise 25**, in 27 of 534 cases. Lists and searches said `partial` in `calm`, within 17 s of three homes restarting together.
That fits [a known bug](../bugs/search/search-is-partial-after-a-blackout.md). All else held.

The reboots took 3.6, 2.1, 3.0 and 0.7 s, in the order of the table above. That does not cancel the earlier misses, or the poll of seed 3007, since no fix was made for either.

These rounds have not run since the ledger and the witnesses came: `kill`, `pause`, `old-disk`, `rolling-restart`, `upgrade`, `add-and-retire`, `laptops-offline`, `flipped-bit`,
`slow-line`, `long-merge`, `tied-restart`, `large-pastes` and `hostile-in-an-outage`. Nor have `one-stays-down` to its end, the three usual faults with browsers, or most rounds of `MACHINES`.

## What no run checked

An upgrade between two releases, near-simultaneous changes for promise 27, any browser but Chromium and Firefox,
and the full size. [The check's README](../../trials/promises/README.md#what-it-cannot-see) has the whole list.

## Seed 3101, at 52b8e570

This was the first run of all 51 rounds since the ledger, and came before any work on speed. It had 444,772 edits and 3,323 sign-offs.
**Promises 7, 18 and 19 were reported broken.** No saved edit was lost. The machine was full of other work, at a load average of 160 to 190.

- **7, 974 times.** The slowest match took 17 s. The cores were 100% busy in calm, so this says little about the product.
- **19, twice.** A poll 100 ms after an embargo's end lacked the item, and said `delayed: 0`. The judge allows 50 ms. A node dates the other
  nodes' clocks from when their readings arrive, so its median is late by their delay. We think that this is the cause, and have not confirmed it.
- **18, six times, was the judge's mistake.** A returned disk brought two kills, which a node repeated under new ids, as documented. The judge knew a repeat
  by its reason, and these now had none. It now finds the reason in the story's list. We did not check that those two were right to have none.

The poll that missed a sign-off after a cut, in seed 3007, did not recur. Nor did the needless `partial` of seed 3009.

## The check of the commit journal, sealed pages, ranges and standbys

Somebody who wrote no product code added promises 31 to 34, the folder of `backup --follow`, and two targets: a kill's second (F1) and a lost site's
two seconds (F2). The four promises are workloads that run through every fault, and not rounds, since each is to hold "whichever nodes fail".
That adds to the load, so times from here on do not compare with earlier ones.

These runs had chosen rounds and 20 or 30 laptops, on **three cores that were always full**. From seed 4002 on, the JVMs had no optimising compiler.
So **every run that finished a round broke promise 7**, and its times say little. Each seed ran once. No run lost a saved edit.

| Commit | Seed | Nodes | Rounds | Edits | Also broken | What happened |
| --- | --: | --: | --: | --: | --- | --- |
| e0c1a882 | 4001 | 6 | 5 | 7,316 | 14, 21 | Power cuts and refills. We stopped it, as rounds took two minutes. A read and a PUT got no answer in 20 s. |
| e0c1a882 | 4002 | 6 | 5 | 6,089 | 14 | The new workloads' first run. One read got 503 for 20 s. `urgent-kills` found no second set of homes, and did nothing. |
| e0c1a882 | 4003 | 3 | 6 | 7,036 | 14 | Damaged and full disks. **A node could not start after `copied-over`**, which ended the run. |
| e0c1a882 | 4004 | 6 | 5 | 11,923 | 21, F1 | Cuts and the rebuild. Kills took up to 6.7 s. One PATCH got no answer in three minutes. |
| cee4bd1f | 4005 | 3 | 3 | 2,736 | 14 | Both fixes below held. Our mistake ended it: `reboot-beside-refill` on three nodes stalled, as promise 14's limit allows. |
| cee4bd1f | 4006 | 6 | 9 | 2,654 | 14, F1 | Only typists and the wire, for a lighter load: 72% busy in calm. **Nine kills of 16 missed their second.** |
| cee4bd1f | 4007 | 3 | 9 | 6,239 | none | Pastes, forgery and blackouts with power cuts, and both restores. |
| 95881df3 | 4008 | 3 | 0 | 201 | Unfinished | **A node stopped answering HTTP, with no fault.** |
| 95881df3 | 4009 | 3 | 8 | 28,134 | Unfinished | The second of two short shares. It ran out of time in `large-pastes`. All else that it checked held. |

**What they found.**

- **14: a node never started again.** An old copy of its folder had been copied over it, so the store had two logs with a gap between them.
  The commit journal replayed across the gap, and threw an exception at every start. It had not checked that its records were consecutive.
- **31: a removed user read a later edit**, in five tries of five, on three nodes at e0c1a882. We staged this after writing the workload, whose retries suggested it.
  A grant went to a paused node and was given up. It was repeated elsewhere, and then taken back. The node woke and applied the old request as a new one.
  The random workload had passed 3,300 cases without meeting it, so it is now the round `held-up-grants`. That round has run only on the fixed code.
- **F1: a poll that is under way when a triple dies hangs for 2.3 to 2.8 s**, in four turns of four. In one, kills were acknowledged 0.19, 0.85 and 2.17 s after the death,
  and all were listed at 2.43 s. A kill at 4 s took 0.15 s. So a timeout causes this, and not the load. A fix followed, on which the round has not run.
- **14: a node's HTTP hung**, once, and the cause is unknown. It began 41 s after the start, as the workloads began, and lasted until the run gave up 56 s later. Even `/ready` got no answer.
  The node's laptops kept saving, and its log has nothing. We guess that both carriers of its virtual threads were held. A scan of the node's own classes found no cycle among their initialisers.
- **Scripts' writes starve on full processors.** In seed 4004, 31 small writes by a story's only writer took over 20 s, some with no fault.
  The script tries another node every 1.6 s. We think that each try cancels the turn of the one before, and have not confirmed it. Turns have since been given a back-off.

A lost site cost 0.89, 0.27 and 1.56 s of changes, in seeds 4002, 4006 and 4007. In seed 4006 the four reboots took 4.6, **5.9**, 1.8 and 2.0 s, with the cores 99% busy.

**Flaws in the check itself.** `late-items` had not been able to start since the wire's judge was rewritten, so a full run of `MACHINES` would have ended there.
`wire-without-a-triple` did nothing if a replaced node had not yet got its shards back. It now waits for that, as `urgent-kills` does.

**Shares.** A full run takes over 20 minutes, so `SHARE` deals one seed's rounds out to several runs. Half the rounds leave half the stories, and a refill's five seconds
have mostly been missed late in a run. So a share first files as many stories as the others would have left. They are written by PUT, and so have shorter histories than typed ones.

## Seed 4101, at fbd07aaa

The whole check ran once, as two shares and `MACHINES=1` side by side, with 6 nodes and 200 laptops each. The cores were 82 to 89% busy in calm, where 60% is the aim.
**No saved edit was lost in 826,616, and promises 31, 33 and 34 held. Six others were broken.**

| Part | Rounds | Slowest match, s | Broken |
| --- | --: | --: | --- |
| Share 1 | 29 | 5.6 | 7, 32, F1 |
| Share 2 | 28 | 6.7 | 7 |
| Machines | 37 | 11.6 | 7, 14, 15, 19 with D5 |

- **7 and 14.** The cores were 92 to 100% busy in the late rounds. After a power cut with one machine dead, all was saved and read in 6.8 s, and with one disk empty in 14.1 s. Five are promised.
- **15.** In `power+dead-node`, n1 was not replaced in 150 s. The logs have members of ZooKeeper with damaged files, and nodes that could not join. We have not shown that this is the listed case of an emptied member.
- **19.** In `power+mixed`, n4 answered 403 three times for words that were out. It had just been paused. We guess that its median clock was old, and that it should have answered 503.
- **32.** A customer got revision 2, then 13 s later revision 1, and 0.14 s after that revision 2 again. We think that a second deliverer took over from an older cursor, and did not know that the first had left revision 1 out.
- **F1.** Three of 16 kills took 1.07 to 1.88 s to reach the feed while a triple was down.

A lost site cost 0.18 and 0.52 s. `--doctor` was not run on these records.

Another reader ran it on them later, and it **caught all 151** spoilings.

## Promise 35, and a stricter judge of delivery

The round `courtroom` has a browser fetch stories ahead while a home loses its disk and another stalls. The judge of delivery gained three demands, which
[a second reading](changed-tests.md#the-last-second-readings) found missing. The three records of seed 4101 were judged again, and showed nothing more. They lack the times that two of those demands need.

**Seed 5001 broke nothing**, at cef35d70. It had only `warm-up` and `courtroom`, with 3 nodes and 10 laptops on two full cores, and no optimising compiler.
Each copy had 16 to 22 of a colleague's words, and lacked none that was saved before it was asked for.

All 11 new spoilings were caught. In this small record `--doctor` reported one old spoiling as missed. The judge had caught it, but said that two items were lacking, where the doctor looked for one. It now takes either.

The deliverer then stopped leaving out overtaken revisions, so the judge now excuses only killed words. **Seed 5002 broke promise 7**, in 34 of 61 cases, and held all else. It tried that judge
just after 0ee0b106, at the same size, with `dead-deliverers`, `held-up-grants` and `browser-review`. Its two cores were always full, and copies took up to 14 s to match.

## Seeds 6101 to 6103, at 3edabaf1

The fixes that these runs led to came after this commit, and only [seed 6104](#seed-6104-at-af76c0e1) has run on them. Each part ran once, with the usual load and limits. **Each had 16 cores, where seed 4101 had 10 or 11**, since those had been far busier than the 60% that the check asks for.
So these times do not compare with that run's, and do not show that its misses are cured.

| Seed | Part | Rounds | Edits | Busy in calm, % | Slowest match, s | Broken |
| --: | --- | --: | --: | --: | --: | --- |
| 6101 | Share 1 | 29 | 174,775 | 73 | 2.5 | none |
| 6101 | Share 2 | **2 of 29** | 29,874 | | 0.9 | Unfinished |
| 6101 | Machines | 37 | 262,708 | 89 | 4.1 | **14** |
| 6102 | Share 1 | 29 | 214,458 | 75 | 3.4 | **16, 19, and 18 with 24 and D4** |
| 6102 | Share 2 | 29 | 269,319 | 74 | 7.0 | **7, D2, F1** |
| 6102 | Machines | 37 | 266,161 | 84 | 5.5 | **7, 14** |
| 6103 | Share 1 | 29 | 169,062 | 70 | 3.9 | **D4** |
| 6103 | Share 2 | 29 | 252,410 | 65 | 5.1 | **7, F1** |
| 6103 | Machines | 37 | 249,023 | 75 | 4.8 | none |

**No seed passed. No saved edit was lost in 1,887,790**, and promises 15 and 31 to 35 held. A lost site cost 0.20 to 0.43 s.

- **14, seed 6101: half the shards saved nothing for 48 s**, in `power+one-stays-down`, until the dead node was back. Two rounds earlier n5 had replaced n2, and it still held 1,011 shards.
  So its witnesses were its fellow homes n0 and n1, and it was n1 that stayed down after the power cut. That is a [known issue](../../docs/known-issues.md#stalls-which-lose-nothing).
  We had been warned that this order of rounds would meet it, and chose not to add a wait that would hide it.
- **14, seed 6101:** after a power cut that cost a disk, all was saved and read in 5.57 s. Five are promised.
- **Seed 6101's second share ended in its third round**, and was not run again. The forger could not open its stories on n3 in the 10 s in which n3 handed their shards back after `dead-node`.
  A node then sends `Reopen`, which that hand-written client ignored. We think that this was the cause, but it kept no record of what it was sent. It obeys `Reopen` from seed 6102 on.
- **7, seed 6102:** both misses were in `site-lost`, where all nodes restart together late in the run, with the cores 98% busy. Laptops still had unsaved keys near the limit, and with a power cut after it.
- **14 and F1, seed 6102:** the power cut that cost a disk took 5.08 s. One kill of 16, sent just as a triple died, took 1.02 s.
- **7, seed 6103:** `site-lost` again.
- **F1, seed 6103: four kills took 5.4 to 17.7 s.** `urgent-kills` followed `dead-node`, and n0 had got back only 493 of its 512 shards when n3, n4 and n5 died. By their logs, n1 and n2 then waited for their witnesses.
  Each kill took about 2.8 s to be acknowledged, and polls took 5 to 7.5 s. We think that a volume of the feed was in one of the other 19 shards, and have not confirmed it.
- **D4, seed 6103: a kill had lost its slug and language after the restore.** Its item's embargo ended during the backup, and the kill was taken within half a second. The backup seems to have lacked the record that the words went out.
  [wire.md](../../docs/integrate/wire.md#after-a-restore-or-a-rebuild) says that such a kill has no slug, but also that it has no reason, and this one kept its reason. Customers got the kill, with the right revision. We left the judge as it is.

### The wrong answers of seed 6102

The causes are from reading the code. We did not stage them.

- **19: one wrong clock broke an embargo.** In `clock-hours-off`, n0 restarted two hours fast. A poll reached it 0.1 s before it logged that it was ready, and was answered 3.4 s later
  with two releases whose embargo had 0.58 s to run. Until a node has read a peer's clock, the median is its own, and nothing made the poll wait for that. So it could have been early by the whole two hours.
  That is [fixed](../bugs/wire-scripts-and-backups/a-fast-clock-broke-an-embargo.md).
- **18, 24 and D4: a restore took a refused update.** During the backup a hold and an update raced. The hold became revision 2, and the update got 422. The restored story had the update as revision 2,
  and the same hold as 3. No customer got the words. A restore decides again any request that the feed's log has without its verdict, and we think that the log was copied in that half second.
- **16: three of eight edits were saved with a token that had expired a second before.** Their node was paused through the expiry. A session looks at the expiry only on its timer, and after a pause waiting messages can come first.
  That is [fixed](../bugs/wire-scripts-and-backups/a-paused-node-took-an-expired-tokens-edits.md).
- **D2: a repeated PUT got a tag that no text ever had**, from a node that had been paused while two more writes were made. It had the hash of what was sent, and the present count of writes. The text was right.
  That is [fixed](../bugs/wire-scripts-and-backups/a-repeated-put-got-a-made-up-tag.md).

## Seed 6104, at af76c0e1

This commit has those fixes. Both shares ran once, on 16 cores each. There was no time for `MACHINES`. **It broke promise 7**, in 39 cases, and held all else.

| Part | Rounds | Edits | Busy in calm, % | Slowest match, s | Broken |
| --- | --: | --: | --: | --: | --- |
| Share 1 | 29 | 211,277 | 74 | 3.1 | none |
| Share 2 | 29 | 271,232 | 80 | 6.1 | **7** |

- The miss was in `site-lost`, with the cores 99% busy. That round has missed four times in its last six.
- Kills took at most 0.48 s, and the lost site cost 0.05 s.
- `sign-ins`, `clock-hours-off` and `abandoned-puts` held. But they had also held in seed 6103, without their fixes, so that says little about those.
- No node has told the forger to reopen while it was opening its stories, so the cause of seed 6101's end is still a guess. `--doctor` was not run on these four seeds' records.

## Seeds 9101 and 9102, with the manual's promises

An independent tester's own checker had found nine bugs at 42f9f8a8, most of which this check excused or never asked about. Its requests, seven rounds and rules are now here,
for N1 to N80. Its rules for typing repeated this judge's, and were left out. The new requests go at a quarter of its full pace, as in the runs that found those bugs. No old workload is slower.
[Some excuses are gone](changed-tests.md#the-independent-checks-excuses). With more rounds, an old seed now gives another order.

Each seed ran once, with 30 laptops, on eight cores that other work shared and kept full. So the times say little, and the cost of the new requests is not measured.

| Seed | Commit | Rounds | Edits | Slowest match, s | Broken |
| --- | --- | --- | --: | --: | --- |
| 9101 | 72d018b4 | 8, five of them new | 7,910 | 6.1 | **7, 19, 21, 32** |
| 9102 | 12f8afd6 | 6, with the other two new ones; a restore; `rebuild` | 8,105 | 8.4 | **7, 19, D4** |

Every new rule held, and each break is of an old one.

- **19 was the judge's mistake.** It did not know that `tooLate` now goes by `signedAt`. Both records hold under the new rule.
- **21: two PUTs against one text both got 412,** with no fault and no change of the text. We think that a late twin of the story's first PUT voided their tag.
- **32: a release and its correction were never pushed,** and their hold was. That was in `split-triples`, and fits the rule that words give way to their hold while the customers' records are out of reach. That [was the judge's mistake](promises-compared.md#words-that-give-way-to-their-hold).
- **D4: a hold that was taken during the backup was restored without its slug.** That is a known issue for kills.

## Seed 9201, for the judge's new rules

One run at 8bfc6dbc had `late-stops`, `split-triples` and `paused-deliverers`, with six nodes and 12 laptops on three cores of an overloaded machine.
Promises 19 and 32 held, but no stop met an embargo's end. **Promise 21 was broken**: three PUTs got only 503 or no answer for three minutes.
The two that we looked at began before any fault, and later PUTs of their story succeeded. Nothing was lost. We did not trace it, or repeat the run.

## The first runs on 0.4.0, at 50b17c63

**No saved edit was lost, but a customer whose URL was taken away lost kills.** The check itself had four flaws, and no default run got to its end.
An independent tester ran all of these on nine cores of a shared machine, of which a hypervisor withheld at most 4% in any round. The check needs more, so the times say little.

| Seed | Part | Nodes | Laptops | Rounds | Edits | Busy in calm, % | Slowest match, s | Broken | End |
| --: | --- | --: | --: | --: | --: | --: | --: | --- | --- |
| 3924 | Whole | 6 | 200 | 4 of 64 | 78,058 | | 6.4 | 7 | A flaw of the check |
| 3924 | `MACHINES` | 6 | 200 | 37 | 332,125 | 93 | 12.3 | 7, 14, 32, F2, N81 to N83 | Stopped in the second restore, for a flaw of the check |
| 5716 | Share 1, `PAUSES=3` | 6 | 40 | 14 of 34 | 66,936 | | 23.1 | 7, 14, 18, 32 | Stopped as too slow |
| 5716 | Share 2, `PAUSES=3` | 6 | 40 | 15 of 34 | 72,657 | | 18.0 | 7, 32 | Stopped as too slow |
| 16367 | Chosen rounds, and both restores | 6 | 60 | 15 | 38,946 | 81 | 6.7 | 7, **32**, N97 | Finished |
| 28465 | `url-taken-away` | 3 | 12 | 2 | 688 | | 0.1 | **32** | Finished |

The two shares ran together, and kept the cores 98 to 100% busy. A build shared the cores with rounds 21 to 25 of `MACHINES`, which had its slowest match then.

**The loss.** The changelog says that a customer whose URL is taken away misses no kill, and nothing had checked that. In the new round `url-taken-away`, one was never pushed a correction and a hold.
An earlier deliverer had claimed a later revision for "all customers but these", and had listed only customers with a URL. Reading that code showed a worse case, which we then staged on three nodes with no fault.
A receiver answered 503, its 20 items were killed, and its URL was taken away and given back. In three turns it got 2, 4 and 3 of the 20 kills.
Until the deliverer noticed that the URL had gone, each permit told it to leave the kill out, and the saved place moved on. The round now owes its customer a kill at that moment too.

**The times.** Copies matched late in 11 of the 37 rounds of `MACHINES`, with the cores 94 to 100% busy. After a power cut all was saved and read in 6.6 s with one machine dead, and in 8.3 s with one disk empty.
The lost site cost 2.69 s, where 2 are allowed. In share 1, keys waited up to 13.3 s in `one-stays-down`, and some reads got 503. We did not show that idle processors cure any of these.

**The check's own flaws.**

| What it reported | Cause | Change |
| --- | --- | --- |
| A page saw no event, which ended the run | The editor now refuses a click on a word that a colleague has just deleted, and drops its events. We infer that from the code, since the record has nothing of the click. | A refused click needs a notice and a changed text, and the next key must be refused (N99). That held three times in seed 16367. |
| N81 to N83, in the second restore | Commands were given the first restored cluster's host names. | Each cluster has its own file of names. |
| N81: a search missed four of six stories after `confirm` | It read only the first 50 rows, and each member had about 57 stories. In seed 16367 the same stories were in rows 26 to 38, at the end of the list. | It reads every page, before `confirm` too. |
| 32: a release was never pushed | The receiver turns down one push in fifty, and the seed's draws 424, 425 and 427 fit three refusals of this one. The manual then lets it give way. | No push is turned down three times. The judge is unchanged. |
| 32: killed words got 410 and not 404 from a customer that had not bought them, five times | A node that cannot read the customers' records still knows of the kill. The manual had both rules, and now says which wins. | **A new excuse**, only for killed words, and only within 5 s of a node's lacking two racks. One of the five came 5.01 s after a restart, and is still reported. |
| 32: a release gave way to its hold, but the correction between them was pushed | The records' homes came back between the two. The manual allows that, and the judge wants the hold to come next. | None |
| 18: a correction was refused with no cause | Its rival had no answer yet when we stopped the run. | None |
| N97 | The new request had the wrong shape. | Mended |

**What the check gained.** N93 to N99 are new, with the rounds `url-taken-away`, `bulk-import` and `slow-node`. A 422 is now excused if the request had `onlyItem` and a rival was taken, which the check never sent before.
The copy off site is restored with `--keep-customers-tokens`. `--doctor` caught the 11 new spoilings, and the older ones were not tried again.

## Seed 28566, at c7072d83

**The whole check did not pass: promise 7 was broken in 18 of 105 rounds.** No saved edit was lost in 916,743, and we found no wrong answer.
It ran once, as three parts side by side on 32 cores, with six nodes and 200 laptops in each, and every part got to its end.
The machine's only other work had the lowest priority, and took up to two cores when we looked. A hypervisor withheld at most 6% in any round.

| Part | Cores | Rounds | Edits | Busy in calm, % | Late rounds | Slowest match, s | Broken |
| --- | --: | --: | --: | --: | --: | --: | --- |
| Share 1, with `rebuild` | 11 | 34 | 284,438 | 92 | 0 | 4.1 | none |
| Share 2, with `erasure` | 11 | 34 | 357,919 | 96 | 8 | 9.5 | **7** |
| `MACHINES` | 10 | 37 | 274,386 | 94 | 10 | 8.2 | **7**, 32 |

- **7.** The cores were 90 to 98% busy in every late round. The worst were `large-pastes` (9.5 s), `power+site-lost` (8.2 s), `site-lost` and `power+kill` (7.3 s), and `wiped-disk` (7.2 s).
- **32 was the judge's mistake, and we left the judge as it is.** Two customers were never pushed a correction, and got its hold 6.4 s after that was sent. The manual allows this while the records' homes are out of reach.
  The judge counts a node as up once it is launched, and three had been launched 0.1 s before the correction. They were not yet serving: the feed counted items as delayed for 8.7 s after that launch, which is slow in itself.
- **The lost kills are fixed.** `url-taken-away` held, and the staged case got 60 of its 60 kills, where it had got 9.
- Sixteen kills reached the feed within 0.80 s while a triple was down. The lost sites cost 0.12 and 0.25 s. After the four reboots, all was saved and read within 4.5 s.
- No click was refused, so N99 had no case. `--doctor` was not run on these records.

**Are the late matches only the load?** We then gave six of the late rounds of `MACHINES` 21 cores, with the same typing. That was seed 19757, at 87448df4, which differs only in tests.
The cores were 55% busy in calm, the slowest match took 2.6 s, and all held in 33,583 edits. `power+kill` took 1.7 s, where it had taken 7.3 s as the fourth round of its run.
So the load explains much. But this run was short and had few stories, and it lacked `site-lost`, `large-pastes` and the refills. **It does not show that the whole check passes on enough processors.**
