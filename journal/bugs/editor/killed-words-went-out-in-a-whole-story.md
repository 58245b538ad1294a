# Killed words went out again, with no warning

**Found by** an independent tester of 0.4.0.

**How it showed.** After a take was killed, a separate item of the whole story had its words, and so did a later take that was updated with the whole story. The dialog named neither.
After a whole story had gone out, "All that is new" had all of it again.

**Cause.** The comparison ran only when the new words were a take, knew only where takes stood, and skipped killed takes with lower numbers.

**Fix.** [One record of what each item has](../../decisions/what-a-sign-off-repeats.md) is asked for every choice of every dialog, and again just before sending, for items that came meanwhile.

**Tests.** `repeats-and-changes.test.ts`, from "a separate item of the whole story" to "words that a colleague kills", and the two about a whole story.
