# A suggestion is one thread, with wordings of several parts

A suggestion keeps its thread while its writer rewords it, and each wording names the parts, or places, that it changes. An answer is to one wording, and a node makes all of its parts or none.

## The problem

Each key used to withdraw a suggestion and start another, so a suggestion had no identity, and had one place. An independent tester, using the page as a newcomer would, found what followed.

- A reply froze or lost its thread. A reply box vanished under its writer's keys, and the card said "Rejected by" the suggestion's own writer.
- A move was two suggestions. Accepting one dropped the paragraph, or added an uncorrected copy.
- Replace all was one suggestion for each match, and a paste counted as a key. One undo took back the sentence before them too.
- Nobody was told if an acceptance crossed an undo, or a rejection crossed a key.

An earlier fix copied a thread's replies into a new comment at the next key. It was a case and not a rule, and it is deleted, with the code for withdrawn forms that a late reply revived.

## Options

| How several places become one suggestion | Result |
| --- | --- |
| One annotation has them all | Not built. A hundred places of 2,300 characters do not fit 16 KiB, and each key would store them all again. |
| Each stays a suggestion, with a group's id | Not built. The node would have to read every annotation to know that a group is whole, and an open tab of 0.3.0 would offer half. |
| A part is an annotation, and a wording lists parts | **Chosen.** A key writes one of each, where it wrote a start and a resolve. Undo writes only a wording, which names the old parts. |

| If an answer crosses a change | Result |
| --- | --- |
| It settles the thread | Not built. A rejection would discard words that its maker never saw. |
| It counts for its own wording, and the later one stays open | **Chosen.** After an acceptance, the writer's page rewords the thread to what is left. |

| How the writer is told once | Result |
| --- | --- |
| When the answer arrives | Not built. It may be stored while she is on the story list, and be old news when the story opens. |
| Each wording says how many answers she had been told of | **Chosen.** Her page tells her, and writes a wording with the new counts. |

A cut's [token on the clipboard](comments-follow-ids.md) names the suggestion that the cut became, and the paste joins that one. The part also names the characters that it copies, and the node writes the note by which comments follow them.
If two laptops of one writer reword at once, the higher revision counts, and the card quotes the other.

## What the oracles found

`own-suggestions.test.ts` has a writer and a colleague who meet only now and then. It holds his wanted text to the same edits made directly, and counts his notices. Each of these was a fault in the first draft of this design.

| Case | Fault |
| --- | --- |
| 43, seed 1 | After a Replace all was accepted early, a part took in the deleted letter just before its passage, so its rest was not found, and the whole suggestion went stale. |
| 2,460, seed 1 | The rest of a cut slid along equal letters until it touched the next suggestion, and one of the two was no longer drawn. |
| 3,092, seed 3 | A thread that was emptied after an early acceptance counted as accepted, so Undo refused to fill it again. |
| 10,949, seed 3 | With one count for both kinds of answer, a new rejection was announced as the old acceptance. |

After those fixes it passed 12,000 cases of seed 3. The suite runs 600. Its acceptances are a stand-in for the node's, and where a crossing acceptance covers words that the writer
had taken back, it checks only that he is told.

`suggestion-oracle.test.ts` drives two people in Chromium against three nodes, in turn and online. Its oracle knows only four figures and sets of places. On the code from before it failed at its first step, a move.
It has passed 14 steps of seed 1, and 30 steps each of seeds 2 to 7, and found nothing new.

Of the 22 cases in `suggestion-rules.test.ts`, 19 failed on the code from before. Two of the others guard against refusing too much. The third, a comment after Keep, had passed by comparing words.
This decision, [the caret's side](a-caret-has-a-side.md) and [the check](a-check-is-of-one-wording.md) together added 2,291 lines to the product and deleted 836, so the rules are longer than the cases were.

## What is worse

- One colleague's change to any of its places stops a whole Replace all. Its writer must suggest it again.
- A cut that is accepted before its paste arrives is a deletion, which is what its accepter was shown. The paste then stays suggested, and its writer is told.
- An open tab of 0.3.0 does not show new suggestions until it is reloaded. We chose that over one which shows a first key as the whole.
