# Short and earlier sentences of a killed item went out unasked

**Found by** an independent tester, in 0.4.0 and after it.

**How it showed.** After a kill, "Smith wins." was typed again and sent with no question. So was a sentence that only the killed item's first version had.

**Cause.** Only the last version's text was fetched, and sentences of under 12 characters were ignored.

**Fix.** Every different version is fetched, latest first, and each line is kept once. A sentence counts whatever its length, and whichever way its accents are encoded. The bound of 12 remains only between two pieces that may both be halves of sentences.

**Cost.** One request for each version of a killed item, once in each tab. If they take over 2 s, the dialog says that it could not compare. A killed "Yes." makes every later "Yes." need a tick.

**Tests.** The two about kills in `page/takes.test.ts`, and "a sentence of a killed take's first version" in `repeats-and-changes.test.ts`.
