# A lost vote on a forged id

## The problem

A hostile laptop gives one id two contents. Home A has X, and B has Y. C votes for X too, counts A's vote, and shows X to its readers. Then C loses its disk,
or is replaced while unreachable, before A has heard, or after A has restarted and forgotten. C's successor took whichever content it met first. If that was Y,
Y was saved too, and copies with the same version differed for ever, in silence.

That was four of the nine failures in [the long run](simulator.md#the-long-run), although the simulator spared any disk that might decide a dispute and
excused the moves that it could see. `LostVoteTest` stages it: on the code before the change, four of its five tests fail.

## The options

What A and B have looks the same whether C saved X, Y or neither. This is the known bound on Fast Paxos: if any node may propose a content for an id,
two of three is too small a quorum to survive a lost voter. So something must give. Only the last option was built; the costs of the others are reasoned, not measured.

| Option | What it costs |
| --- | --- |
| Show an edit after all three votes, or after a second round of fsyncs on two homes | Every keystroke waits for the slowest home or a second fsync, and with a rack down always for the second. |
| Ballots: one connection owns an author, and only it proposes | A slow round for each author's first edit and after each failover, just when people are waiting; and a second protocol. |
| Abstain, and give laptops a keyed tag that proves what they were shown | No operator. But the tag must come with the edit, since the node may die next: four bytes or more for each author in each live batch, and every laptop must store it. |
| **Abstain, and take a laptop's word only when an operator says so** | Nothing on a keystroke's path. Somebody who was shown X waits for the operator. |

It takes a forger and a lost home at the same moment to reach this case at all, so it should not tax anything else.

## How it works

R5 has the rules. Three things about them were not obvious.

- **Abstaining needs no state of its own.** A home whose content two others contradicted already set it aside and *barred* the author, in memory. That bar is now on
  disk, in the digest and in reports. A successor that meets a bar drops what it cannot show its seat to have voted for. It then objects to both contents, so A and B set
  theirs aside as in any three-way split. The disks match and the story leaves memory, which matters, since a doubt that nobody witnessed lasts for ever.
- **Counting steps is not copying.** A successor with three steps of Y believed that it had copied A's three steps of X. Reports now carry the checksum of each open vote.
- **The witness has the content,** so the homes need not keep it, and the operator need not compare two texts that may differ invisibly. The operator only names a person.
  Without that word a laptop cannot be believed, because the forger's friend would hand back Y.

## Wrong guesses

The simulator has a new trouble, `SPLIT_VOTE`, and a theme for it. It found four bugs in the first versions. None gave out a second content.

| Seeds | What happened | Why |
| --- | --- | --- |
| 2655, 2928 | After mere restarts, a home dropped forged steps that it had helped to save. | It knew its own votes by their checksum, which no longer matched once the end was set aside. |
| 19433 | The same. | It had vouched for that one story, and forgot so when it opened new links. |
| 14342 | A home kept a hopeless step for ever. | One objection was to a step that had just been saved, and it never asked again. |
| 16474 | After two lost disks, the survivor dropped a forged step that all three had saved. | Its log did not say so, and the others were barred from voting again. Such a step now goes into a snapshot. |

A second reader found a fifth, which a wide excuse had hidden. A node stranded any laptop that had more of a barred author than it had itself, so a forger alone could get an honest
laptop refused. Now two homes must say that they lack the steps, which cannot happen while both that voted have their disks.

## What is left

Seed 1764 did give out a second content, and that case stays [outside the promises](../docs/design.md#outside-the-promises). C was rolled back by 170 ms, too little for
any peer to know. It took Y, restarted before it had heard A, and then took Y for its own vote. A mark on disk could close that, but each story would have to record what it took while catching up, and clear that with
an fsync before its first vote, or mere restarts would lose votes. That slows every restart, and was not built. Nor could it close the twin of it, where A is
silent and C goes ahead with B: that is exactly what an honest restart with one rack down looks like, and those must save. The simulator ends such a run, and counts it, when
the other content reaches that disk. In any run that goes on, a second content fails the seed.

## The runs

These took only the seeds whose mix has a forger.

| Code | Seeds from | Run | With `SPLIT_VOTE` | A laptop handed back | Ended as above | Failed |
| --- | --- | --: | --: | --: | --: | --: |
| e4cfaf6 | 10,000 to about 21,800 | 4,466 | 1,710 | 93 | 15 | 3 |
| With those three bugs fixed | 0 to about 27,900 | 10,565 | 4,037 | 226 | 31 | 0 |

With the fifth fixed, and with guests counting votes, all 40,000 seeds from 5,000,000 passed. After a lost vote, saved forged steps were on fewer than two disks in 543,
a laptop was stranded in 310, and the cluster ended up without some such steps in 236. Another 54 ended as above.

With abstaining taken out (`trials/planted/vote-again.patch`), seed 2 fails, and so do the same four tests: a node gives out other content than was saved.
