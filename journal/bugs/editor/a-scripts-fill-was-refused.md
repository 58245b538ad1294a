# A script's replacement of a fresh headline was refused, or replaced the wrong words

The editor now reads the browser's selection before it edits or redraws. It used to wait for the browser
to report it.

**How it showed.** One run of the suite failed in `headline.test.ts`. Playwright's `fill` replaced a headline
that had just arrived, and the page said "That edit was not made". With eight runs at once, that
happened in 13 of 36 tries.

**The cause.** A browser reports a selection that a script, a finger or a menu has made in a task of its own,
and input overtakes that task on a busy page. CodeMirror looks for itself at a key, but not at text that comes
without one. So the edit counted as a delete of unselected words that a colleague had just changed. Holding
the report back gives that refusal every time. It also showed two worse things:

- If other words had been selected before, the text or a paste of HTML replaced those.
- A colleague's key, or any redraw, put the earlier selection back, and the next key replaced that.

**The fix.** `unreported-selection.ts` has CodeMirror read the selection before text without a key, the
clipboard, colleagues' edits, and the redraws that come from timers. A keyboard that corrects a word also selects it and
inserts text in one instant. So a selection that is only found with its text takes nothing that changed
in the last 3 s, as before, unless it is the whole text.

**A bug in the first attempt.** On Android the caret jumped to the start after such a correction, since CodeMirror
leaves the caret alone for a second after a selection has grown. An edit now ends that second.

**The test.** "a selection that the browser has yet to report", in `exact-deletes.test.ts`. Five of its cases failed
without the fix, and the one for Android with the first attempt. `fill` is back in `headline.test.ts` and
`history.test.ts`. A cut, a copy and an input method use the same call, and have no case of their own.

**Cost.** One more read of the selection for each slice of colleagues' edits and each redraw (not measured), and one
more use of CodeMirror's private interface. A keyboard that replaces a text of one word in this way now counts
as Select all.
