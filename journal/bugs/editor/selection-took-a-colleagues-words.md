# Typing over a selection deleted a colleague's words

**How it showed.** Ana selected "died.". Ben took off the full stop and wrote two more paragraphs.
Her next key deleted them all. In the same way, a "not" that he typed inside her selection went with
it. Nothing was marked after 3 s.

**Cause.** CodeMirror deletes by position, so a selection held whatever had come to lie between its
ends. `PinnedSelection` also let it grow to the next old character, however far away, so that two
people who changed "12" to "14" would not get "1414".

**Fix.** A selection never grows. Every edit passes through one filter, `exact-deletes.ts`, which
leaves the characters that arrived after the selection was made, and has the sentence marked. The
result is what it would have been had the two edits crossed on the network. We considered letting a
selection grow by one word. That still deletes a word that its user never chose.
An undo or a restore leaves a caret, if the selection that it would leave might hold such words.

**Test.** `web/test/browser/exact-deletes.test.ts`, for typing, pasting, Backspace, a cut, input
methods, the headline and the note. One [older
test](../../runs/changed-tests.md#selections-that-no-longer-grow) required the growth.

**Cost.** Two people who replace the same figure now get both, marked, and keep one with a click.
Speed was not measured. No format changed.

**Found by a second reader.** Each move of a selection's end counted as choosing all of it afresh. So a
"not" that arrived in the middle of a drag of the mouse, or between two presses of Shift and an arrow,
was deleted with no mark. What has arrived in the last 3 s now stays unchosen. The test is "a word that
arrives in a selection while that is being made is not chosen".

Words that arrived [just before a selection was begun](words-just-before-a-selection-were-deleted.md)
were fixed later.
