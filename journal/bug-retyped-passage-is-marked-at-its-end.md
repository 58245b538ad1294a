# A correction in the middle of a retyped passage marks the wrong sentence (open)

If somebody types several sentences over a passage that a colleague is changing, only those beside the old text are marked.

**Found by** a tester of [the fix for sentences that were typed over](bug-merged-sentences-without-a-mark.md), in a
browser, from a lead by reading. Ben typed three new lines over three old ones, while Ana deleted "not" from the second
offline. His "He is not a suspect, they said." had no mark. His last line had one, so a sign-off of the whole story
warns, but of another sentence. If both retype four sentences, two of the eight are marked.

**Cause.** All the old text lies at one end of the new, and `Border.replaced` reads no further than a sentence's neighbour.

**No fix has been tried.** A sentence would have to take the effects of a cut that is any distance away, and be scanned
again when those change. `MovedText` does that for copies, so it could treat what was typed in a cut's place as one.

**Test.** `clash-marks.test.ts`, "in the middle of a retyped passage", is expected to fail.
