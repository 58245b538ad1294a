# Select all took words that arrived just before it

**Found by** an independent tester. It was listed as a limit, until an audit of the limits found it fixable.

**How it showed.** Ben's "not" reached Ana's screen in the instant before she pressed Ctrl+A and Delete. It was deleted with the rest, and only a card could put it back.

**Cause.** The whole text counted as chosen at once.

**What was tried.** Keeping what had been on the screen for under a second
[left old digits in a retyped figure](retyping-a-fresh-figure-kept-a-digit.md), and broke scripts that see a
text and replace it at once. The keys and their times can be the same whether or not the user saw the word, so we first let Select all mean all.
But one answer is safe for both users: leave the word, and say so. Whoever had seen it presses Delete again.

**Fix.** Select all spares such words as every other selection does, with a notice and a card. Our first version broke Playwright's `fill` again, which an existing test caught.
So a whole text that is selected and replaced with no key and no press is still taken as a script's.
A second tester pasted "Dead: 14" over all of "Dead: 125", and got 145. So a paste that would run into a spared digit is refused. A typed key is not, since the keys after it would land elsewhere.

**Test.** `exact-deletes.test.ts`, "Select all and Delete spare a word".
