# The final checks of 0.4.0

**A used cluster of 0.3.0 upgraded with nothing lost, and none of the 109 reproductions of earlier bugs showed a loss or a wrong answer.**
One of those missed two searches on overloaded processors. The checks also found four gaps in the changelog, and a missing licence file.

An independent tester, who wrote none of the code, ran them on two or three cores of a busy machine. Every run is listed.

## The upgrade

A script installed the archive of f886e63a on three nodes, with TLS and that release's balancer, and then followed the changelog.
The cluster had 18 stories, with formatting, a table, comments, suggestions, a card, and every kind of sign-off. Among them were a restricted, a private, an embargoed and an archived story.
There were also a revoked user, two customers with cursors, a deliverer that owed an item, and a followed folder.

Unsent edits waited in a closed Java folder, and in a closed Chromium profile that also had an unsent comment and suggestion. An open tab and both running clients of 0.3.0 typed during the outage.
The script compared about 350 answers from before and after. It did so again after each of three restores: of the followed folder, of the backup of 0.3.0, and of an older copy of that folder, which 0.3.0 restored and ran before its own upgrade.

| Commit | Checks that held | Answers that differed | Seconds |
| --- | --: | --: | --: |
| 50b17c63 | 1,476 | 31 | 852 |
| 2a2cf462 | 1,476 | 31 | 294 |
| 5248c89e | 1,476 | 31 | 420 |

The same 31 differed each time, and none is a loss:

- **28:** after a restore, a customer could fetch the holds and kills of items that it had not bought. The manual says so.
- **3:** the customers' records had new tags. The changelog named only those of fields and access lists. In one of the three, `restore` had also rightly repeated a later `customer set`.

Every unsent edit arrived once. The old cursors gave the new items, and the owed item was pushed with a good signature. In the last two runs one item was pushed twice, which the manual allows.
The `put`, `cat` and `tail` of 0.3.0 went on working, and so did its tags of texts and its proofs. 0.3.0 refused an upgraded data folder, with a clear message.

The changelog now says that customers' tags change, that the old `backup` fails and the old follower copies nothing more, that the systemd unit and the alerts are to be installed, and that the only way back is a restore.
We did not try systemd, a sign-in provider, Firefox, or more than three nodes.

## The archive and the clients

| Check | At 50b17c63 | At 2a2cf462 |
| --- | --- | --- |
| The archive runs `up`, `token` and `cat` outside the checkout, and its documents' links all lead to files | Passed | Passed |
| The Java example, outside the checkout, against a client that a fresh clone installed | Passed | Passed |
| The Node.js and the browser example, from the npm package | Passed | Passed |
| The same, from a git URL | Worked, but lacked a licence | Passed |

An install from the git URL had the code of pako without its licence, because the root's `package.json` has a list of files of its own.
`example.test.ts` now compares the files of the two packages, and failed before the fix.

## The reproductions of earlier bugs

All 109 ran at 50b17c63, three at a time on three cores, which they filled. For about half of that time, the upgrade and other checks shared those cores. Those known to be outdated were ported first. Of the 109, 102 found their bug gone at the first run. These are the other seven:

| The earlier bug | First run | Cause | Second run |
| --- | --- | --- | --- |
| One searcher emptied the others' searches | Showed: 8 of 10 searches found their story, where 9 must | Overloaded processors | 10 of 10, alone |
| A reporter could not accept in a robot's story | Out of time | Overloaded processors | Gone, alone |
| `deliver` stopped after retirements | Out of time | Overloaded processors | Gone, alone |
| A restart with a fast clock broke an embargo | Not staged | The machine lacked faketime | Gone |
| A hold was never lifted for a former buyer | Not staged | It sent no tag with its fields | Gone, with the tag |
| A kill after a restore had a lower version | Not staged | It ran no `confirm` | Gone, with `confirm` |
| A kill missed a customer whose desk was dropped | Not staged | A mistake in our own port | Gone |

The first three were run alone to find the cause, and their first verdicts stand. The two searches that missed said `partial`, so they were not wrong answers.
Replacing a node took 105 s on the full cores, and 16 s alone. Search and Helix now always have a low priority, which may be why these two suffer most. We did not compare them with 0.3.0 under that load.

Some scripts were ported, with their verdicts' conditions kept:

- Those that change fields, access lists or customers now send the tag, also as the user who must be refused.
- Six run `confirm` after a restore or a rebuild, and one passes `--keep-tokens` to `cluster recover`.
- One speaks protocol 3, and one waits for a failed write where it had waited for a false alarm.
- One reads a stopped node with `inspect`. It now demands each story's whole length, and has more time for those hundred commands.

In one, a reporter was added to a restricted story after the backup. Her words come back, which is what it judges. Her grant does not, and `confirm` lists it as lost, as the manual says.
The script for NewsML ran a second time by mistake, with the same verdict.

Delivery's permits changed afterwards, so nine of the scripts for delivery ran again at 5248c89e, on two cores at the lowest priority, beside the independent check.
Eight found their bug gone. The one for old words after a hold ran out of its 240 s. With three cores at the usual priority it took 79 s, and its bug was gone.
The other hundred did not run on any later commit.

## `test core` and `up`

On a fresh clone of a400460c, on two cores, `./quillhouse test core` took **9 min 42 s** with its build, where 15 minutes are promised. It used 14 min 20 s of processor time.
It passed 2,514 tests and failed none, and skipped the four that need recorded traces. Maven's and npm's downloads were already cached.

In that clone, `./quillhouse up` printed its links after 30 s, at the lowest priority beside the whole suite. The two users signed in side by side in Chromium, and saw each other's keys.
They did so too with `--host`, first on a loopback address, which uses no TLS, and then on another address, where the command said how to trust its certificate.

## The simulator, the model and the suite

At 0398b4b2, 30,000 new seeds from 104000000 ran once, and **one failed**, with [a stall that is now fixed](../bugs/five-seconds/a-node-asked-only-empty-fellows-for-news.md). Of the others, 37 met one of two listed open bugs, and 3,725 needed an operator for a documented reason.

All 9 large scenarios of the model held, in 16 minutes. The whole suite, with the model's small scenarios and the planted bugs, ran at the same commit in 25 minutes. It passed 5,486 tests and failed one, which read the sign-off dialog before that had opened. The test now waits for it.

At c2f41911, which has both fixes, the whole suite passed on a quiet machine: 5,490 tests in 23 minutes, with five skipped. The same 30,000 seeds then passed, of which 38 met one listed open bug.
The independent check and the model's large scenarios were not repeated after the fix of that stall.
