# Speed changes that were left out of 0.3.0

0.3.0 only fixes bugs, so of the work that followed 0.2.0 it keeps the fixes, tests and figures. Four groups of speed changes are left out,
and are kept as [a patch](left-out-of-0.3.0.patch) against 42f9f8a8.

| Left out | Its entry | Why it is not a fix |
| --- | --- | --- |
| A restarted node spares its core and holds back its compiler | [Answering while catching up](answering-while-catching-up.md) | It aimed at the five seconds, but did not reach them, and no change had a proven gain. It was later [brought back](answering-while-catching-up.md#brought-back). |
| A Java laptop merges a crowd's backlogs once | [Merging once](merging-once.md) | It changes only when pages are shown. It may yet be needed: in a small run others' keys waited 1.5 s, against 12. |
| Desks wait for whole answers, and ration second tries | [Desks](desks.md#the-tail) | No proven gain |
| The browser opens a formatted story sooner | [Opening a formatted story](opening-a-formatted-story.md) | A speed target |

The cure for the relay loop stays, since that loop could keep backlogs from ever being saved. So does the removal of the gathering of crowds.

## What that did to the protocol

The removal takes a count out of two messages between nodes. We first kept protocol 2, and an independent tester found that a mixed cluster
then dropped its connections many times a second, with no mismatch reported. So the protocol is 3.

| Option | Why not |
| --- | --- |
| Keep sending the unused counts | Code that exists only for old builds. Old and new nodes would also disagree on which embargo stands. |
| Protocol 3 between nodes, and 2 or 3 with laptops | An old client disagrees on embargoes too, and the old editor can garble a long story. Users gain from being told to load the new one. |

The cost is that all nodes restart together, and that clients must be replaced.
