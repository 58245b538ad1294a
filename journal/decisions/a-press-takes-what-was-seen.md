# A press takes the letter that its user saw

Before colleagues' edits are drawn, the editor keeps a copy of its drawn elements. A press within 500 ms of that paint is resolved against the copy, and gets the coordinates at which that letter now is, or is refused with a notice.

## The problem

Ana's pointer rests on the 12 of "12 people died". Ben cuts a line above it, she double-clicks 200 ms later, and types 14. The story then says "14 people were hurt", where it had 87.
A bulk merge was [once undone](../bugs/editor/a-click-in-a-bulk-merge-replaced-another-figure.md) for this, but an ordinary edit does the same. So does one that comes between the two presses.

The presses of `aimed-press.test.ts` carry their own times, so a slow machine changes nothing. Three of its first four tests failed before there was any rule.

## The first rule was too narrow

It noted only the character under the resting pointer. Five more tests failed against it, in these cases:

| Case | What was saved, or happened |
| --- | --- |
| The pointer is still on its way | 14 replaced 87, and not 12. |
| A click in the blank after a line | The words went to the end of the next line. |
| A tap | Nothing was refused or said. |
| A double click on the user's own suggested figure | The suggestion struck out "people". |
| A colleague's suggestion pushes the line along | The keys did not replace the figure. |

All have one cause: nobody knows where a press will come, so the whole screen must be remembered.

## The options

| Option | Outcome |
| --- | --- |
| **Copy the drawn elements, and lay the copy out only when a press asks** | Built, in `screen-picture.ts`. The browser's own layout answers, so wraps, tables, mixed directions and suggested words need no case of their own. |
| Measure every row before each change | Not built. It would run up to 20 times a second, for a press that seldom comes. |
| Keep only each paragraph's top, and refuse a press in a paragraph that has changed | Not built. Two people in one paragraph could then hardly click. |
| Make the selection ourselves | A prototype did. CodeMirror, tables and suggestions each have rules for a press, and all go by its coordinates, so we change only those and its target. |
| Hold colleagues' edits while the pointer is over the text | Not built. A pointer can rest there all day. |
| Refuse every press that follows a change within 500 ms | Not built. In a busy story that is every press. |

A letter is followed through the editor's own changes, and not by its id. That gives the same answer, and also survives a rebase, which changes ids.

## Where it refuses

- The letter has been deleted, or has left the screen.
- It has moved, and the press is a finger's, a pen's or that of another button. The browser places that caret itself, whatever coordinates the event shows.
- Another editor has grown or shrunk, so that this one has come under the pointer.

Keys are then refused until the next press or arrow key. A selection that the browser makes from the refused press does not count.

What the user moves is no surprise, so their own edit, scroll or click on a control drops the copies. The first version did that only for the wheel, and a click just after a scroll by key went to the earlier word.

No real phone was tried. The taps are Chromium's emulation.
