# An edit above the screen garbled it, and keys then changed other characters

**How it showed.** In a long story with CRLF line ends, a colleague inserted a letter far above, and a placeholder hid each row's last digit. After a delete
CodeMirror threw. The screen then had "Dead: 1250 ok" and the desk "DDead: 1250 ok", under "Saved". A long note had the same fault.

**Found by.** An independent tester, whose script compared the page's lines with the saved text.

**Cause.** CodeMirror's `highlightSpecialChars` does not move its placeholders for a change outside the viewport. Keys are read from the page, so a half-drawn
page makes wrong edits. History and the sign-off use the same placeholders, but never change their text, so they were safe.

**Fix.** `special-characters.ts` finds them afresh at each update. If drawing throws for any other reason, `StoryBinding` takes nothing more until it has drawn
the editor anew from the story, in the same task. If that fails too, it hides the text and says to reload.

**Test.** `screen.test.ts`, which compares the drawn lines with the story.
