# On Android, Backspace or a letter took the words that had been selected before

A tester of [the fix for unreported selections](a-scripts-fill-was-refused.md) found it, in Chromium with
Android's user agent. No real phone was tried.

**How it showed.** In "guilty of murder", "guilty" had been selected. On a busy page "murder" was then selected, and
Backspace overtook the browser's report of that. "guilty" went, and "murder" stayed. A letter that was typed just
after a tap also replaced the words that had been selected before.

**Cause.** On Android, CodeMirror does not read the selection at Backspace. It drops what the browser deleted, and
deletes at its own selection. And it takes a caret in place of a selection only at the next frame.

**Fix.** The editor reads the selection before Backspace, and does not wait for that frame. A keyboard that deletes back
from the caret selects the letters first. That is still not read, since it would count as the user's choice.

**Test.** "is where … acts on Android", in `exact-deletes.test.ts`. All five cases failed without the fix. Of the two tests
after them, one is for a case that a first attempt missed (a shadow root's input events have no target ranges), and one guards the exception.

**Cost.** One more use of CodeMirror's private interface.
