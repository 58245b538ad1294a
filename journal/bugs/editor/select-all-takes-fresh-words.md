# Select all takes words that arrived just before it

**Still open.** The words stay in the history.

**How it shows.** Ben's "not" reaches Ana's screen in the instant before she presses Ctrl+A and Delete. It is
deleted with the rest. So it is with any other selection of the whole text.

**Cause.** The whole text counts as chosen at once. What arrives after the selection is still kept.

**What was tried.** Keeping what had been on the screen for under a second
[left old digits in a retyped figure](retyping-a-fresh-figure-kept-a-digit.md), and broke scripts that see a
text and replace it at once. No rule in the page gets both right: the words, the keys and their times can be
the same whether or not the user saw the word. We chose the side on which Select all means all, as it does for
words that are scrolled out of sight.

**Test.** `exact-deletes.test.ts` has it as an expected failure, beside the case that demands the opposite.
