# Dragging a passage deleted what a colleague typed in it

**How it showed.** Ana dragged "The jury found him guilty of murder." while Ben put "not" into it.
After the drop his saved word was gone, with no mark.

**Cause.** CodeMirror takes the text when the drag starts, and at the drop deletes the range as it
is by then.

**Fix.** A move is refused, with a notice, unless it inserts the words that it deletes. A drag into
a field such as the byline deletes by [the rule for
selections](selection-took-a-colleagues-words.md).

**Test.** `web/test/browser/exact-deletes.test.ts`, under "dragging", with real mouse events.

**Cost.** The user drags again. Speed was not measured. No format changed.
