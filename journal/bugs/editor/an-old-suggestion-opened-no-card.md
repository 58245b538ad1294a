# A suggestion of release 0.2 opened no card

**How it showed.** Accepting its "not " after a colleague had typed another "not" in that sentence gave a double negative, with no card.

**Found by.** A developer, who had fixed this for new suggestions.

**Cause.** Release 0.2 did not record what a suggestion's writer had seen.

**Fix.** Accepting one always opens a card, which says why. A base guessed from the writer's last stamp or clock was weighed. The first would show a wording that nobody had, and the second would miss an offline writer.

**Test.** `old-stores.test.ts`, "the suggestions", with stores that 0.2.0 wrote.
