# Words that came and went left a wording that nobody had seen, without a mark

Fixed, but for [what is still open](#still-open). It broke promise 27, and failed a random test in about one run of 170.

**Found by** a tester of the marks, who played far more of the scripts of `clash-marks-model.test.ts` than a run does. Of 1.38 million, eight
left such a wording. Each does so at 1a964505 too, and the five that were read all had words that came and went.
It was seen on replicas, and not tried in browsers.

In "He is not guilty.", Ben adds "yet" and then deletes "not". Ana adds "really", and Cleo, who has only that, deletes it. Ana gets Ben's
edits and deletes "yet". Nobody typed with "He is guilty." on their screen, and it has no mark.

**Cause.** `isHarmless` judges edits in pairs. A delete is harmless beside an edit whose author never had those words, or cut them too,
since that author saw the result. With several such deletes every pair can be harmless, though each author lacked something else.

**Fix.** That takes two concurrent deletes. If a sentence has such a pair and no other clash, `someoneHadTheWording` now looks for one edit
whose author then had all the text that stands and none that is deleted. If there is none, the two deletes clash. One person's typing, and
people who take turns, make no concurrent deletes.

**Tests.** In `clash-marks-model.test.ts`, "two words have come and gone" and "left of a paste" fail without the fix. All eight scripts now
leave a mark. The property that they failed is unchanged. The model's first property judged in pairs too, and forbade the mark in six of them,
so no review could pass both. It was [corrected](../../runs/changed-tests.md#marks).

None of these new scripts failed. At the old rate, about four of the first row's would have.

| Property | Scripts |
| --- | --: |
| The first, and "on nobody's screen" | 625,500 |
| The same two, with more deletes and more news of each other | 141,500 |
| Java's stamps, and checks | 105,250 |
| Screens agree | 50,750 |
| Taking turns | 38,000 |

**Attempts that failed.** The first version took the middle of a paste for a wording that its author had had, and missed one of the eight.
The second asked only the sentence's own effects, and marked two of 205,000 scripts needlessly, where both writers had cut the same text at its edge.

**Cost and limits,** by reading.

- The history cannot tell a paste from keys in a row, so a wording that its author typed straight on from counts as unseen.
- A check is not taken as having had the wording. So a checked sentence is marked again if the same cut, made twice, arrives after the check,
  or a word that its author typed and took back.
- Unlike other marks, this one also goes when somebody who has all the edits changes the sentence, since they then had it on their screen.
- The search ends after 100,000 comparisons, and the sentence is then marked.

**A second tester** staged the case on three nodes and four Chromium tabs, twice. All showed the mark, and one check cleared it on all.
The same cut made twice, one cut within another, words taken back and mended slips got no mark there. On replicas, in 15,940 scripts of typing and
backspacing key by key, the fix added 6 marks to 5,969. One was needless: it came back after a check. No screens disagreed, and a check
cleared every mark. A sentence with up to 2,000 deletes took about as long as without the fix, on a busy machine.

## Still open

That tester saw both of these in browsers, twice. Each has an expected failure in `clash-marks-model.test.ts`. No fix was tried.

- **A script's PUT takes this mark away.** A PUT of "He is guilty, police said." left no mark on any screen, though nobody had checked it.
  An ordinary mark stays after the same PUT. `someoneHadTheWording` takes any later edit as having had the wording. Before the fix there was no mark to lose.
- **The card names the wrong person.** It offers "He really is guilty." as Ben's wording, though he never had "really". `eachAlone` undoes only
  what the sides of a clash did, and Ana, who typed that word, is not one. The card of an ordinary mark does so too, without the fix.
