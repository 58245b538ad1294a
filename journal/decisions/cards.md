# Cards on changes

A card opens on every edit in whose place an unaware edit has landed, and only a person's check closes it.
Nothing guesses where words were moved or retyped: every sign-off faces every open card instead.

## The problem

[Marks](sentence-marks.md) were worked out from the sentences as they now read. That had three faults, and each fix bred another.

| Fault | An example, met in ordinary use |
| --- | --- |
| A mark went with its sentence | A quote was moved while a reporter added "not ". Deleting the stray word removed both marks, and the wrong quote was signed off with no warning. |
| Moves and retypings were guessed, with limits of 60 s, an hour, 256 cuts and 20,000 characters | Six expected failures, each just past one limit. Four more for undo. |
| A wording was built by undoing the other side's effects | "13 people" was offered as "31 people". A split sentence lost ", and the". |

No system can know which new sentence is the retyped one, since retyping and writing on can be the same keys.

## The rule

An edit is a key or a transaction. Its *place* is the gap in which it was made, widened to the sentences that it changed, on its author's screen
and on that screen with all unaware edits added. Places are ranges of characters, deleted ones too. A wording is read from its writer's own view.

The oracle (`screen-oracle.ts`) records what each writer really had on screen, and reads no stamp. It found no broken rule in 12,650 random stories
of 2 to 24 writers. Each part of the rule was then taken out alone, with three writers:

| Part taken out | Stories | Stories in which the oracle noticed |
| --- | --: | --- |
| The author's own view | 1,000 | 71 missed a delete, and 3 a sentence that nobody wrote |
| The gap | 1,000 | 10 missed two insertions at one spot |
| The view with all unaware edits | 4,500 | 1 missed a sentence that nobody wrote. The suite's 452 stories would seldom show that. |

Seven more planted bugs are in the suite, in `cards-oracle.test.ts`.

## Options

| Option | Result |
| --- | --- |
| Exact causal context on every key | Not built. Among 150 typists it needs at least 15 entries a key: about 45 bytes on today's 7.7. So a wording leaves out a change that arrived in the middle of a word. |
| A move operation | Not built. It changes the order's rules in two languages, and retyping and PUTs would still need cards. |
| Sparing an excerpt the cards outside it | Two rules failed in a prototype, on a second move and on a PUT's rewording. The sign-off lists the two kinds apart. |
| A place without its gap | Misses a quote that lands after the wrong speaker, when two people each add a whole sentence at one spot. With the gap, writing at the very edge of a colleague's cut gets a card too. |
| Refusing a risky undo | Needed a guess at what was a copy, and blocked all earlier undos. An undo now claims what it may not have seen. |
| Every undo's claim opens a card wherever it lies | One changed sentence would put a card on every part of an undone Replace all. Only a claim that reaches beyond the undo's own places does that. |
| Showing a colleague's value in a field that is being typed in | That was the cause of "PARISLONDON". A line now stays as it is under the caret, and the next key claims the value that it replaces. |

One case needed more than the rule. A PUT that turns rows A, B into B, C leaves B's text alone, so a note that is typed in B meets nothing. Yet the script may
have meant that both rows got new figures. So a PUT's place includes the lines that it shifts. Its whole span was not used: a typist's stamps name only nearby changes, so anybody
writing between two of a robot's tables would get a card at every PUT.

## Cost

The prototype judged every character afresh. The page judges only what a new edit can affect (`clash-search.ts`), and reads only as far as a sentence end that
all views share. Each branch of the piece tree can keep the first and last step of each author below it, so a walk steps over old tombstones and over later text.
Bounds by burst number were rejected on paper: one reporter offline for hours would make them useless.

These are for a whole review from nothing, in Node on a loaded machine. In the page it runs 4 ms at a time.

| Story | Whole review, s | Longest step, ms |
| --- | --: | --: |
| 1,000 clashes at one figure. The next key takes under 1 ms. | 1.3 | 33 |
| A robot's million hidden letters. The first look at them takes 540 ms, and the next 0.4 ms. | 4.6 | 31 |
| 40,000 scattered offline keys against 44,000 others, in 2 million characters: 3,096 cards | 5.5 | 28 |
| 2 million characters replaced in one edit, under a correction | 0.5 | 490 |
| A PUT of over 50,000 figures, under a note | 1.7 | 200 |
| 30 typists make 3,000 entries at the end of one line | 3.9 | 13 |
| 2 million characters in 185,000 scattered bursts, typed in turn | 1.2 | 25 |
| The same, with every burst unaware of one edit | about 30 (two thirds took 20) | 21 |

The last row took three times as long when the machine's load was over 100.

| Changes, measured together | Gain |
| --- | --- |
| An edit does not look at later bursts, and steady text is not labelled | The busy story went from 18,000 to 126,000 steps in 20 s |
| Keys of one run share what they met, and a character counts towards the reach for each delete | The overlapping cuts went from 2,500 of 19,000 steps in 20 s to all in 15 s |
| One look covers all of a transaction's parts in a line | The PUT went from 5.9 s to 1.7 s |

`bench browser` **missed** its targets both before and after, since three nodes, the laptops and Chromium had to share four cores of an overloaded machine.
At full size, three runs before had a p99 of 115 to 189 ms and two did not finish. The one run after did not finish. These are at a scale of 0.3, with a load of 65 to 137.
They cannot show whether the targets still hold. In both back-to-back or nearby pairs, p99 was about a tenth higher after. The first run after also met a bug of the browser's storage.

| Measure, ms | Before | Before | After | Before, later | After, later |
| --- | --: | --: | --: | --: | --: |
| First open | 2,639 | 2,403 | 2,600 | 2,050 | 1,676 |
| Open from its own copy | 1,472 | 1,843 | 1,194 | 918 | 1,755 |
| Key to paint, median | 43 | 44 | 58 | 35 | 37 |
| Key to paint, p99 | 157 | 176 | 196 | 97 | 105 |
| Slowest key during a merge | 217 | 338 | 363 | 127 | 200 |

## What failed, and wrong guesses

- I expected the oracle's first failures to be the rule's. They were its own: it knew a transaction only by its first step. But one of those stories showed a real fault.
  A wording could hold half of a colleague's replacement, so keeping it left neither the old words nor the new. A wording's ends are now inside no change.
- The oracle first missed a planted bug, in which a new edit ignored the cards around it. Its follower took each writer's edits in one piece. It now takes them a key at a time, in a random order.
- An edit whose author had seen everything is not looked at. With the short reach, a later unaware edit then found only 512 of those keys, and two screens had
  different cards. A look that is cut short now has all of those authors' unaware edits judged.
- An undo that put "14" back at the very start of a sentence seemed to change no sentence, because both versions were compared by the old positions.

## Keep, and a third person

Keep gives exactly one writer's sentences, so it undid whatever a third person had since typed there, and the card did not name them.
Keeping their words would make a sentence that nobody had on screen, which is what cards exist to prevent. So Keep stays exact, and the rule is that
it undoes nothing unnamed: each change is either in its own writer's wording on the card, or is quoted with that writer's name above the button.
That also covers a ninth writer, and a writer's own later changes.

## What is worse

- A key costs the text around it, where a mark cost its sentence once. A big story that was typed by many at once takes far longer to review when it is opened, and a flood
  of separate letters in one sentence delays all later cards. Neither holds up the page, and a sign-off says that the review is still looking.
- In a crowded spot, reading stops at the end of a piece, and later edits can split pieces. Two screens may then list slightly different steps, so a card could need a second check. No test has shown that.
- No button brings a correction to a moved copy any more, or removes one of two copies. The card shows the copy, and stays open.
- A check made with 0.1.0 listed one sentence's steps, so some checked stories have a card again: 317 of 536 in the prototype's random pairs.
