# A press takes the character that its user saw

Before colleagues' edits are drawn, the editor notes which character is under the resting pointer. A press there within 500 ms of that paint gets the coordinates at which that character now is.

## The problem

Ana's pointer rests on the 12 of "12 people died". Ben cuts a line above it, she double-clicks 200 ms later, and types 14. The story then says "14 people were hurt", where it had 87.
A bulk merge was [once undone](../bugs/editor/a-click-in-a-bulk-merge-replaced-another-figure.md) for this, but an ordinary edit does the same. So does one that comes between the two presses.

We wrote `resting-pointer.test.ts` first. Its presses carry their own times, so a slow machine changes nothing. Three of its four tests failed. The fourth demands the new word once there has been time to see it.

## The options

| Option | Outcome |
| --- | --- |
| **Give the event new coordinates** | Built, in `aimed-press.ts`. CodeMirror, tables and suggestions each have their own rules for a press, and all go by its coordinates, so none changed. |
| Make the selection ourselves | A prototype did. It would have to repeat those rules. |
| Hold colleagues' edits while the pointer is over the text | Not built. A pointer can rest there all day. |
| Refuse every press that follows a change within 500 ms | Not built. In a busy story that is every press. |

The character is followed through the editor's own changes, and not by its id. That gives the same answer, and also survives a rebase, which changes ids.
If it has been deleted or has left the screen, the press is dropped, and keys are refused with a notice until the caret is placed.

The first version forgot its aims only for the wheel. So a click just after a scroll by key was dropped, or went to the earlier word. Any of the user's own scrolling commands now clears them.

## What it does not cover

Nothing is noted for a pointer that is still moving when the text moves, for a tap, or over suggested words, which are not in the text. Such a press takes what is there by then, and the selection shows it.

## What it costs

One measurement in each frame in which edits arrive, while the pointer is over the text. It was not timed.
