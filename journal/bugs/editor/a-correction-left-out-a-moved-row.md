# A correction left out a row that had been moved

**Found by** an independent tester, in 0.4.0 and after it.

**How it showed.** A table went out as a take. One row was cut and pasted at the table's end. Correct chose the table without that row, and asked nothing.

**Cause.** A take was one range, from its first character to its last, or else its first standing copy. Any part that left that range was forgotten. Reading the code showed a second case: a take that was moved whole lost whatever was then typed against its ends, so 120 went out as 12.

**Fix.** The dialog looks for the take's words in the rest of the story: by the notes of copies, by sentences that read as they went out, and by the names in the other rows of the same table. If any stand outside, it chooses nothing, offers "With its moved words", and names the words that a choice would lose. A moved take has the rest of its sentences, and asks about them.

We did not widen the take unasked. A copy's note cannot always say whether its words left before the take went, and a note to a colleague could then go out.

**What failed.** Our first version looked outside the take's widest range. The oracle showed that "Without its new sentences" then lost a sentence that had been moved to the end of its own paragraph.

A second tester then found three faults in the fix. A moved take that ended in "U.S." still lost " Virgin Islands." unasked, so the rest of its lines is now offered. A row with no letters was not known, so its first cell now names it. And unsent words that merely read the same were called moved, so those that the sign-off's version had are skipped.

That in turn preselected a whole unsent paragraph into which the take had been pasted, as the same tester found. Nothing is now preselected for a moved take that has other words beside it. Nobody has attacked that last change.

**What is left.** A sentence that is moved by typing it again, and changed as well, counts as deleted. The dialog lists it among the changes.

**Tests.** `page/takes.test.ts`, whose oracle follows names through random moves in eight ways of writing, and "a correction names a row that was moved" in `as-shown.test.ts`.
