# A correction in the middle of a retyped passage marked the wrong sentence

If somebody typed several sentences over a passage that a colleague was changing, only those beside the old text were marked.
Now each new sentence is, since nothing tells which of them stands for the one that was changed.

**Found by** a tester of [the fix for sentences that were typed over](merged-sentences-without-a-mark.md), in a
browser, from a lead by reading. Ben typed three new lines over three old ones, while Ana deleted "not" from the second
offline. His "He is not a suspect, they said." had no mark. His last line had one, so a sign-off of the whole story
warned, but of another sentence. If both retyped four sentences, two of the eight were marked.

**Cause.** All the old text lies at one end of the new, and `Border.replaced` reads no further than a sentence's neighbour.
It also looks only at deletes, and only at keys that came before the colleague's change arrived, though that change is then hidden.

**Fix.** `RetypedPassages` remembers each cut of 12 characters or more that was made without a colleague's change inside it.
Its place reaches to the nearest old word on each side. A sentence that the same user typed there clashes with that change,
and needs a check of its own. These are left out:

- Sentences that are word for word as they were, and changes whose sentence has an exact copy, which is marked as a move.
- A colleague's whole new sentence, which is still there.
- What the user goes on to write: sentences that are begun over a minute from the cut, and also over 400 keys and four for each
  old character. So is all that is over an hour from it, or over 20,000 characters and twice the old length away.
  The user's first keys in the place [now count at any time](a-late-retyping-had-no-mark.md).

The mark goes with a sentence that is moved, and a passage that was moved and then retyped has the changes from its old place.
The second is not so once a user has cut [more than 256 contested sentences](../../decisions/sentence-marks.md#too-many-moves).

**What was wrong with the fix at first.** Its writer found these, by reading and with random histories. Each has a test.

| What happened | Why |
| --- | --- |
| With a colleague's addition of some thousand characters inside the old passage, the review never ended. | A step that saw none of the old text took the passage for gone, and the next found it again. |
| A change deep inside such an addition to a moved passage reached only screens that opened later. | The same blind spot, which `MovedText` had always had. |
| A new sentence that was deleted and typed again had no mark. | It was taken for an untouched sentence of the old passage. |
| A word in front of the old passage marked only the last new sentence. | It lay outside the cut. |

**Tests.** `clash-marks.test.ts`, "in the middle of a retyped passage", was expected to fail. `retyped-passages.test.ts` has the
ways of retyping, which failed without the fix, and what must stay unmarked. One test in a browser reads the card.
The model test's allowance [had to grow](../../runs/changed-tests.md#marks).

**Cost.** More needless marks, where a clash is real. In each of 400 random stories of 12 sentences, one writer retyped one to five
of them, pasted or key by key, and another changed one word:

| The changed word was | Missed, before | Missed, after | Needless, before | Needless, after |
| --- | --: | --: | --: | --: |
| In the passage, and unseen | 229 | 0 | 153 | 621 |
| In the passage, and seen | 0 | 0 | 0 | 0 |
| Outside the passage | 0 | 0 | 0 | 0 |

Where three writers cut and retyped long passages at random, mostly out of touch, 41% of the sentences had a mark (before: 19%).
The robot's tally still has none. These marks offer no one-click wording, and a story that was checked earlier can have new ones.
A first review of 8,000 lines with 6,000 unaware edits, some hundreds of them such cuts, took 6.5 s of CPU (before: 2.4 s) and gave the
same number of marks. One of a figure that two robots had both replaced 2,000 times took 4.8 s (before: 1.3 s). Each is one run, on an
overloaded machine.

**Still open.** A tester found that each of three limits can leave the sentence that lost a correction unmarked. They are expected
failures at the end of `retyped-passages.test.ts`, each beside a case just within the limit.

| Limit | Example | Tried |
| --- | --- | --- |
| A cut of under 12 characters | Three sentences over "Not guilty.", while a colleague deletes "Not". Only the last is marked. | With no least size this is marked, but three tests fail for needless marks: 302 more in one. Undone, and [since fixed](a-short-cut-hid-a-lost-correction.md). |
| Typing that is begun long after the cut | Ben cuts three lines, writes 720 characters elsewhere, and after two minutes retypes them. Nothing is marked. | [Since fixed](a-late-retyping-had-no-mark.md), by counting the keys in the passage's place. |
| Over 256 contested sentences | A retyped sentence is moved, and begins and ends unlike the old one. | [Since fixed](a-retyped-sentence-lost-its-mark-in-a-move.md), but not for a passage that is moved first. |
