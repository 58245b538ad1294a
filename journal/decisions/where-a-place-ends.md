# Where a place ends

An edit's reach is spent character by character, and a character's cost follows from the steps on it that the edit had seen or was unaware of.
The review also reads every delete of a character, so a card depends on the set of edits alone, and not on their order or on how the text is split.

## The problem

In a sentence of over 512 characters, or a crowded one, a card could end in different places on two screens. [The sweep's test](sweeping-the-text.md) had found it, and its guess was that a reading
stops at a stretch's end. That was one cause of seven. The last was found by a new test, and the others by reading the code for anything that a later edit or another order could change.

| Cause | What changed the card |
| --- | --- |
| A reading ended with a stretch, and was counted from the ends of the edit's own | A later edit split a stretch |
| Each stretch with an unaware step cost 8 for every step on it, later deletes too | A later edit split or deleted it |
| All the keys of a run shared one reading | A screen that got the keys one by one had other runs |
| A transaction's part ended where its reading did | The character from which it happened to be read |
| A new edit skipped a busy writer who was beyond its own reach | A crowd that one had seen and the other had not made the distance differ each way |
| A piece remembers eight deletes | With nine rivals, each screen kept the first eight to arrive. This needs no long sentence. |
| A card showed the wordings of the last eight writers to arrive | The order |

## The rule

`reach.ts` has it, and `SweepReading` has its twin. Java has no review, so it has no twin.

1. Each key, and each part of a transaction, has its own *window*. The reach is spent outwards from it, and the character that spends the last of it is the window's last.
2. A character with no unaware step costs 1 if it was on the author's screen, and otherwise nothing. One with unaware steps costs 1 for each, and 8 more for each that begins a span.
   Spans follow from an author's own steps, so they are the same everywhere. The costs add up the same in both directions, and a new edit can only raise them.
3. The edit's own characters cost nothing, and those in its gap renew the reach. So a part is the same from whichever end it is read.
4. A character with over eight unaware steps is *crowded*. It ends the window, and a clash does not list its steps. Each of those has a clash of its own there, so the card has them all.
5. The author's screen is read with the word before the window. The next section says why.

A run still shares one reading, which holds the windows of all its keys. A walk gets the deletes that a piece has forgotten from a `DeleteIndex`, which is built when a story first needs it.
The search now judges all that a new edit's author had not seen, if even its longer reach ends inside the sentence.

**Checks.** A check lists steps, and its format is unchanged. A clash with a step that the check did not list is open, so a card that has grown fails closed with no new code.

**Checks of parts.** A card is only as closed as its least checked pair: it stays open while two of its steps are unaware of each other and no one checker has listed both (`separate-checks.ts`).
One check of the card closes it. Judging every checked clash again with the longer reach was the other way, but a check then makes a crowd's review many times as dear.

## The options

None of these was built.

| Option | Why not |
| --- | --- |
| No reach: a place is the whole sentence | A flood of 20,000 letters would cost 400 million reads |
| Count only the author's own screen, which never changes | The simplest rule, but unaware text would be free, so a flood has no bound |
| Every character costs 1 | After the scattered fifty a reading would have about five times the rows |
| Every unaware character costs 9 | One insertion of 60 characters would spend the reach in an ordinary sentence |
| Charge where the steps differ from the neighbour's | A new edit can then lower a cost, so two parts could become one and leave a stale clash |
| Have a piece keep the same eight deletes on every screen | A delete would have to visit every piece that it hits, which is what the bound prevents |
| Have the search look past sentence ends, in place of rule 5 | Every key would read up to 8,192 characters |

## The cost

These are for Node.js on one core of a busy machine, in three alternate runs. The backlogs are `web/run review 50 2000 100000`, with a new seed for each pair.

| Work | Before | After |
| --- | --- | --- |
| A key as it arrives, six writers in prose, ms | 0.24, 0.21, 0.24 | 0.28, 0.26, 0.27 |
| The same in one sentence of 6,000 characters, ms | 3.7, 3.8, 4.8 | 4.5, 5.3, 5.0 |
| Scattered backlogs with no stops, s | 9.7, 9.6, 9.4 | 7.9, 11.4, 10.5 |
| Scattered backlogs, s | 9.8, 10.9, 10.1 | 10.1, 11.5, 11.7 |
| Backlogs as people type, s | 1.2, 1.5, 1.4 | 1.2, 1.5, 1.7 |

So the review costs about a tenth to a quarter more. **The 1,200 overlapping cuts are four times as dear:** 3.6 s of processor before and 14 s after, in one run each, though their longest step fell from 1.5 s to 0.5 s.
Every one of their 150,000 keys is now judged, where most were only called crowded. The bounds of `review-cost.test.ts` are unchanged, and hold.

| Change, each on top of the last | The 1,200 cuts |
| --- | --- |
| Every delete is read | Over 80 s, when it was stopped |
| A crowded character ends the window | About 40 s under the test's counting, and 110 reads a character, where 100 are allowed |
| A run remembers which steps its author lacked | 24 s, and 337 MB of heap |
| Crowded steps are not listed, and such keys are filed in groups | 20 s, and 147 MB |
| The word before the window is read only if a stop or a closer is near | 14 s |

## What it does to cards that people have checked

Release 0.3.0's review checked every card of some seeded stories, and the new one then opened them.

| Stories | Number | With other cards | With a card open again |
| --- | --: | --: | --: |
| Ordinary | 400 | 1 | 1 |
| One long sentence | 100 | 13 | 2 |
| Crowded | 25 | 9 | 1 |

The ordinary one comes from an earlier fix of this release, to claims on transactions. Against the review just before this change, 400 ordinary stories had exactly the same cards.
In one crowded story a step left its card: it had no clash of its own, and now lies just beyond another edit's window.

## What checks it

`same-cards.test.ts` gives one seeded story to nine screens: key by key, in random orders with three pacings, merged in bulk, reloaded with and without a sweep, a writer's own, and one on which
every stretch has been split into letters. All must have the cards of judging every edit by itself. Three shapes shorten the reaches, so that small stories meet every way in which one can end.
The old review failed four of its first six shapes on their few seeds, and the test of twelve rivals. `sweep.test.ts` now has followers in all five of its shapes.

## What failed, and wrong guesses

- **That an exact window was enough.** On paper, a window that begins in "closed. Votes" can be cut to the initial "d.", which ends no sentence. A key in an unseen paragraph between the two moves the window's start,
  and that key's search stops at its own sentence's end. No rule without context works, since "d. Votes" and a true "J. Smith" read the same. Hence rule 5, and a scripted test that fails without it.
- **That context is cheap.** A writer with an empty screen has no word before the window, and the sweep read the whole story to find one. The cuts' test ran for over 100 s.
- **That the oracle's first two failures were the rule's.** It had applied half a transaction, which a page never does.
- **That it was enough for a card to have every step.** A status belonged to each clash, and a clash with a cut window lists only what is near. A second reader had nine people cut "not" and nine cut "never", and two editors each check one half:
  the merged sentence had no open card. Rule 4 had made that possible in a short sentence, and in a long one 0.3.0 has it too. The oracle could not see it, since all screens agreed. Hence the rule for checks of parts, and `separate-checks.test.ts`.
- **That the oracle would find the rest.** It passed before anybody thought of nine rivals. Those came from asking what else depends on the order, and then 6 of 150 stories differed.

## Two older faults, mended afterwards

**Two cards in one sentence.** The shorter reach was enough on both sides once it had found a clash. So two pairs of changes over 1,024 characters apart had cards that did not overlap, and two editors could check one each.
Now each side keeps the longer reach unless an unaware step lies within the shorter on that side (`Room`). That step has a clash of its own, which goes on from there, so a sentence's clashes overlap and the rule for checks of parts applies.
A crowd has unaware steps on both sides of nearly every key, so it still reads little. Two other ways were rejected on paper. Joining cards by the present text would let a later full stop close a card,
and judging each closed card's outermost edits again needed a cache that any edit could spoil.

**Over 512 unseen authors.** A blind spot lists 512 authors, and counted all that arrived after them as unseen. `StampSearch` now follows the stamps when the blind spot says no and some stamp on the way named a burst beyond its horizon.
A story with at most 512 authors never asks it. A hostile writer can make a search as long as their own history, which has not been measured. `many-unseen-authors.test.ts` compares the answers with plain reachability.

These are for the finished review against the one before all these changes, in three alternate runs. The backlogs are `web/run review 50 4000 200000`.

| Work | Before | After |
| --- | --- | --- |
| A key as it arrives, six writers in prose, ms | 0.21, 0.24, 0.22 | 0.26, 0.24, 0.23 |
| The same in one sentence of 6,000 characters, ms | 3.5, 3.8, 4.0 | 4.8, 3.7, 4.3 |
| A key of a tally that 3 people type on one line, ms | 0.44, 0.40, 0.26 | 0.78, 0.72, 0.79 |
| The same for 30 people, ms | 2.0, 1.7, 1.5 | 3.7, 3.5, 3.1 |
| Scattered backlogs with no stops, s | 2.4, 2.6, 1.9 | 3.1, 2.6, 2.9 |
| Scattered backlogs, s | 3.8, 3.8, 3.5 | 4.8, 4.0, 4.2 |
| Backlogs as people type, s | 1.6, 1.7, 1.4 | 1.7, 1.7, 1.6 |

**A live tally costs twice as much as it did.** Its profile has no one large part. Of the 100 long sentences that 0.3.0 had checked, 9 now open again, where 2 did before this step. The other two rows of that table are the same.

## An independent tester's attempt

The tester wrote a generator whose oracle shares no code with the review. It keeps its own record of who had seen what, and edits only inside fixed sentences. Two unaware edits of one sentence must both be in a card,
and one must be open unless a single checker had both. Stories had up to 39 writers, checks by up to four people, Chinese, emoji and tabs. Nine screens had to agree, and in a third of the stories 0.3.0's review chose what each check listed.
It ran on replicas, not in a browser, and its rows of cells had no table formatting.

| What it found | Since | Outcome |
| --- | --- | --- |
| Two crowds in one sentence, each checked by another editor, left no open card | This change | The rule for checks of parts |
| A card kept steps that a replaced clash no longer listed, so screens differed, in 2 of 421 stories | Seen only after this change | A clash covers an older one only if it has all its steps |
| Ten people deleted "not " key by key, and an unaware change later in the sentence had **no card**. The crowded space ended its window, and a sentence leaves out its spaces. | This change | A window's outer sentence now reaches a crowded end. Before, 4 of 1,652 stories failed so, and afterwards none of 857. |
| Two pairs of changes 3,000 characters apart, checked separately, left no open card | 0.3.0 | The longer reach on a side with no unaware step |
| With 520 unseen authors, one screen had a needless card | 0.3.0 | `StampSearch` |

After those two fixes, 1,695 more stories had no missed card and no two screens that differed.

In 55 of those 857 stories, checking every open card opened one again, and a second check closed it. Of 711 checks by 0.3.0, 26 left a card open. Both fail closed.

**The other fix for checks of parts** is in [the patch](where-a-place-ends.patch), against 7e7130e9: an edit that any check lists is judged again with the longer reach, and with no character crowded.
It passed the same tests and 454 stories. But checking all cards after 50 backlogs of 400 scattered keys took 9.8 s of processor, against 0.08 s for the rule that was chosen, and after 120 overlapping cuts it had not ended in a minute.

**Many rivals are dearer than the table above shows.** In a story of 2 million characters, 150 people deleted the same characters, and the review ran after each person. These are seconds of processor for all 150, in one run each on a busy machine.

| Text | Characters that each deleted | Before | After | A reload, after |
| --- | --: | --: | --: | --: |
| Prose | 1 | 1.1 | 5.5 | 0.2 |
| Prose | 10 | 1.3 | 15.7 | 0.4 |
| One sentence | 1 | 0.6 | 7.2 | 0.3 |
| One sentence | 10 | 1.3 | 42.3 | 0.5 |
