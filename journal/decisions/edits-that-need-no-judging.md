# Edits that need no judging

The review skips two kinds of work that it can prove will change no card: judging others again for one more delete of a crowded word, and judging a key in a paragraph that one card already covers. The sweep's tables also hold crowded characters, so the rule and the cards are as they were.

## The problem

150 people who deleted one word cost a browser 15 to 66 s of processor, when each arrived alone. Each arrival had all the others judged again, each of those read every delete, and the sweep left crowded characters to the slow path.
After fifty scattered backlogs, each of two million keys read about 200 rows, to add nothing to a card that already had its paragraph.

## The changes

1. **A delete that is lost in a crowd** (`crowded-deletes.ts`). Take any edit, and 16 deletes of a character that had not seen it. Either it had seen 8 of them and meets none, or it is unaware of 9 and lists none. So a seventeenth changes nothing, and only that delete is judged.
2. **Tables have all the deletes of a row**, up to 255, and the sweep has twins of the rules for crowds. A search for neighbours to judge together reads on past crowded characters.
3. **A covered paragraph** (`covered-paragraph.ts`). A key that the group at hand has already met is put off. At the paragraph's end it is spared if the group reaches both line breaks, and has every step that the key could meet.
4. A stop is first read forwards, since what stands before it can only keep it from ending a sentence.
5. A card's hints ask for the order of two characters once in 64 stretches, and a sign-off of the whole story finds no card's position.

## The numbers

All are for Node.js on a machine with two to three times as much work as cores, one run each. They were not made alternately. The old figures are by the clock, with a profiler, and the new ones are processor time, so trust only the large differences.

| Each of the rivals, with a review after each | Before, 100 rivals, s | After 1 and half of 2, 150 rivals, s | After all of 2, 150 rivals, s |
| --- | --: | --: | --: |
| Deletes one letter, in prose | 18.8 | 1.1 | 1.1 |
| Deletes ten | 15.3 | 1.2 | 1.1 |
| Backspaces over ten | 50.5 | 2.3 | 2.0 |
| Deletes about the same letters | 13.9 | 4.5 | 2.4 |
| Replaces the word | 43.6 | 8.4 | 7.6 |
| Deletes ten, in one long sentence | 63.5 | 2.0 | 2.0 |

A replacement still has its rivals judged again, since its new word does change their clashes. The last of 150 takes 0.1 s, and a page takes arrivals in batches.

| Fifty backlogs | Before, 40,000 keys each, s | After, 4,000 keys each in a tenth of the text, s | Runs that are still judged, % |
| --- | --: | --: | --: |
| Scattered, no stops | 137 | 3.2 | 19 |
| Scattered | 164 | 5.7 | 56 |
| As people type | 63 | 3.8 | Nearly all |

Change 4 alone took the second row from 6.4 to 5.7 s. In Chromium, finding cards' positions had a fifth of the thread while a sign-off waited.

## What stands in the way

A paragraph with two cards gains nothing from change 3, and that is a quarter of them after scattered backlogs, and most when people type. A full stop cannot bound a clash as a line break does: a window that begins one letter before it makes that letter an initial, so the sentence goes on.
Only the window shows whether that happens, and finding it is over half of the cost. Judging the keys near a group's end at once, in the hope of joining two groups, took 54% of keys to 50%, and was left out.

A flood of separate letters in one sentence is as slow as it was. Each letter reads up to 8,192 of the others, and only another rule, with other cards, would change that.

## What checks it

`dense-cards.test.ts` compares both short cuts with judging every edit by itself, and counts readings. `review-cost.test.ts` counts the rivals' work. The oracle of screens, which shares no judging with the product, passes unchanged.
