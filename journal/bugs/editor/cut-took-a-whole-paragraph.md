# A cut or Backspace took a neighbour when a colleague had just deleted the same words

**How it showed.** Two people selected one sentence and cut it. The second cut took the whole
paragraph. With Backspace, "125" became "12". Reading the other commands showed the same for Delete,
word and line deletes, transposition and spelling corrections: each took whatever a colleague had
just put in its way.

**Cause.** These commands choose their target when the key arrives, which is after the user chose
it. With nothing selected, CodeMirror cuts the line.

**Fix.** A cut needs a selection. The first delete after a colleague has emptied the selection is
refused. Any other change is refused if its characters changed in the last 3 s and the user has not
placed the caret since.

**Test.** `web/test/browser/exact-deletes.test.ts`, for each of those commands.

**Cost.** Beside a colleague who is typing, a delete may be refused for up to 3 s, with a notice.
Speed was not measured. No format changed.

**It was not enough.** A random run in three browsers still had one Backspace take a neighbour, which
[is now fixed too](backspace-took-a-neighbour.md).
