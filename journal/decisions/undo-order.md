# Undo takes back the last action, wherever it was

The body, the headline, the note and the fields each keep their own undo steps, numbered by action, and
Undo takes all those with the highest number. So it reverses one whole action, and the focus moves there
to show it.

## The problem

Each text had its own history, and the toolbar acted on the one that last had the caret. After typing
in the byline, Undo reversed an earlier Replace all. After Restore this version, Ctrl+Z gave "Nine
died." under the headline "Two dead".

## Options

| Option | Result |
| --- | --- |
| Keep undo local, and link the parts of a joint action | Not built. Once the headline has a later step, the linked one is not on top, and half is undone after all. |
| One stack of our own that mirrors CodeMirror's | Not built. CodeMirror joins, drops and trims steps without saying so, and the mirror would drift. |
| Store the action's number in each step, as an effect | **Chosen.** There is no second copy to drift. |

CodeMirror does not show its history, so each editor's undo is first run with nothing dispatched, to
read the number. An undo is an action too, with a new number, so redo needs no logic of its own.

A field is replaced whole, so its step applies only while the field still has the user's value.
Otherwise the undo changes nothing. At first such a step was passed over, and the same key then took back an
earlier correction in the body.

The price is that Ctrl+Z in the body may undo a change to the headline or the embargo. It then moves the
focus there.
