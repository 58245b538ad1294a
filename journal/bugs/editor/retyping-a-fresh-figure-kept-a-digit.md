# Retyping a selected figure kept one of its digits

A second reader found this in the fix for [words that came just before a selection](words-just-before-a-selection-were-deleted.md).

**How it showed.** Ben made "Dead: 12" into "125". Within a second Ana selected "125". She looked at it
for as long as she liked, typed "130", and got "Dead: 1305", with no notice. Select all and Delete left
the "5" too. So did a script that selected by CodeMirror's positions, and filling in the headline.

**Cause.** A word's age was judged once, when the selection was made, and for every kind of selection.

**Fix.**

- Age is judged at the edit. What has stood highlighted for a second is chosen.
- What was named needs no time: a searched match, the whole text, and a script's positions. A script's
  edit is no longer refused for 3 s after a colleague's, either.
- Whenever an edit keeps a part of the selection, a notice says so. Before, there was only a mark, and
  none if the words came from the user's other tab.

**Test.** `exact-deletes.test.ts`, "words that arrive just before a selection are chosen", four cases. The
oracle of `exact-deletes-model.test.ts` let the editor keep anything for 3 s after an arrival. It now demands
that all chosen letters go, and that the user is told exactly when some stay.

**Cost.** Select all takes words that came in the instant before it, as it did before either fix. A robot
that selects by keys or mouse, and deletes within a second of the words' arrival, gets the notice.
Speed was not measured. No format changed.
