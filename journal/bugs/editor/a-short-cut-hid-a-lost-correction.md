# Sentences that were typed over a word or two lost a correction without a mark

A cut of under 12 characters was never taken for a retyped passage. Now it is, with a narrower place.

**Found by** a tester of [the marks on retyped passages](retyped-passage-is-marked-at-its-end.md), in browsers. Ben typed three sentences
over "Not guilty." while Ana deleted "Not". Only his last was marked, and not "He was found not guilty."

**Cause.** The review assumed that what replaces a word or two stays in one sentence.

**An attempt that failed** only dropped the least size. A place reaches to the nearest old word that is *still there*. So if a colleague
retyped a whole page, one word that was cut from it had that page as its place, and all that its user typed there was marked.

**Fix.** A short cut's place ends at the nearest word that its author had, even if that is deleted now. A short cut counts only if it took
a letter or digit that the colleague had, so a mended slip does not. The first key of a new sentence stands for it even after that key is
deleted, so a check outlasts later changes to a figure.

**What was wrong with the fix at first.** The model test found screens that disagreed. Which cut words the colleague had was asked of one
colleague, the last in a list whose order differs between replicas. Now it is asked of each ("on every screen").

**Tests.** In `retyped-passages.test.ts`, "if they had 11" was expected to fail. Three more short cuts follow it, and a checked figure and
a mended slip must stay unmarked. The model test's allowance [had to grow](../../runs/changed-tests.md#marks).

**Cost.** More needless marks where a clash is real: whoever replaces a contested word and writes straight on has about 400 characters
marked. The stories of [the fix for late retyping](a-late-retyping-had-no-mark.md) gave these counts:

| Case | Before | After |
| --- | --: | --: |
| Three sentences over a short one, 100 times: missed | 72 | 0 |
| The same: needless | 76 | 200 |
| The same, if the change was seen or lay outside: marked | 0 | 0 |
| Random edits, in turn: marked, of 6,105 sentences | 0 | 0 |
| Random edits, caught up before one in 2: marked, of 6,227 | 264 | 268 |
| Random edits, caught up before one in 12: marked, of 6,216 | 975 | 994 |

A first review of 6,000 scattered unaware edits took 6.0 s of CPU (before: 5.5 s). One of 2,000 short cuts within a colleague's one took
8.8 s (before: 2.2 s). Each is one run, on an overloaded machine.

**Still open.** Of sentences that are typed over nothing but a stop or other sign, only those at the ends can be marked. A tester showed
that in Chromium ("over nothing but signs", expected to fail). No fix was tried.
