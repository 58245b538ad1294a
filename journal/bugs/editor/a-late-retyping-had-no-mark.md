# A passage that was retyped long after its cut lost a correction without a mark

What somebody typed in the place of a contested passage was marked only if it came soon after the cut. Now their first keys in
that place are marked too, whenever they come.

**Found by** a tester of [the marks on retyped passages](retyped-passage-is-marked-at-its-end.md), in browsers. Ben cut three lines
while Ana deleted "not" from them offline. He wrote 750 characters elsewhere, and after a minute retyped the lines. Nothing was
marked, so a sign-off gave no warning. A pause of an hour did the same.

**Cause.** To tell retyping from writing on, the review counted the time and all the user's keys since the cut, wherever they went.

**Fix.** `FirstKeys` counts only the keys in the place: 400, and four for each old character. A sentence that is begun with one of
them is marked, on any day and from any of that user's laptops. Each gap between two older characters has its own count, so writing
on in a new paragraph beside the cut uses none of it. A late edit to a sentence that is mostly a colleague's newer words is
taking turns, and is not marked. Words that were typed before the cut no longer have to be within an hour of it.

**Tests.** In `retyped-passages.test.ts`, "over an hour after the cut" and "first wrote much elsewhere" were expected to fail.
Four more ways of retyping late follow them, and two cases that must stay unmarked.

**Cost.** More needless marks, all at a real clash. Somebody who deletes a passage that a colleague is changing, and later writes
something else there, gets a few marks. A story that was checked earlier can have new ones. In each of 100 random stories of 12
sentences, one writer retyped one to five, and another changed one of those unseen:

| They were retyped | Missed, before | Missed, after | Needless, before | Needless, after |
| --- | --: | --: | --: | --: |
| At once | 0 | 0 | 224 | 224 |
| Two hours later | 77 | 0 | 33 | 224 |
| After 35 sentences elsewhere | 81 | 0 | 33 | 224 |

If the change had been seen, or lay outside the passage, there was no mark before or after. In 100 more stories three writers
made 60 edits at random: they replaced words, added sentences with a mended slip, and deleted or retyped sentences.

| A writer caught up | Sentences | Marked, before | Marked, after |
| --- | --: | --: | --: |
| Before every edit | 6,105 | 0 | 0 |
| Before one edit in 2 | 6,227 | 239 | 264 |
| Before one edit in 12 | 6,216 | 807 | 975 |

No mark was lost, and every screen agreed with one that opened the story later. A first review of 8,000 lines with 6,000 unaware
edits took as long as before, 4 to 5 s of CPU. One of a figure that two robots had both replaced 1,000 times took 3.6 s (before: 1.8 s),
and one of 500 cuts within a colleague's one took 4.6 s (before: 1.9 s). Each is one run, on an overloaded machine.

**Still open.** Whoever first writes over 400 keys in that very gap, and then retypes the passage, gets marks only on those first
sentences, so a sign-off of the whole story warns ("first wrote much in that very place", expected to fail). That looks exactly like
writing on, and to mark all of it would cover a live report in marks.

A tester of this fix showed three more cases in Chromium. All are older than the fix, and no fix was tried. Each is an expected failure,
beside a case that is within the limit.

| The new sentence | Test |
| --- | --- |
| Was typed over a minute and some hundreds of keys *before* the old words were cut. Nothing is marked. | "750 keys before the cut" |
| Was typed late, in a gap that had grown to over 20,000 characters. Nothing is marked. | "beside 22,500" |
| Was typed at once, and over 20,000 characters were then written after it. The old words lie at the far end, so its mark goes. | "if 22,500 are" |

The same tester measured two costs of this fix and [the next](a-short-cut-hid-a-lost-correction.md), on replicas without a page.
Each is an expected failure too.

- In 400 random stories two writers made six edits each unawares, an editor checked everything, and the next day they made 20 edits in turn.
  Then 158 stories had a needless mark (before: 74). With no day in between, 190 had (before: 182). The test is "the day after an editor's check".
- Beside a figure that two writers had both replaced 1,000 times, the review of one key took 1.8 s of CPU (before: 0.2 s), on a busy machine.
  Each clash is a passage that counts its first keys again, over the same place (`review-cost.test.ts`, "clashes at one figure").
  At the end of a report of 100,000 characters that goes on from a contested figure, a key took 0.1 to 0.3 s (before: 0.05 s).
