# On Android, Enter gave two line breaks after a stall

**How it showed.** In Chromium with an Android user agent, when the editor redrew over 100 ms after the
key and before the key's frame. No real phone was used.

**Cause.** Chromium puts two breaks in the page, and CodeMirror drops one only within 100 ms of the key.
It restarts those 100 ms when it reads the key at its frame, but not when a redraw makes it read sooner.

**Fix.** The build patches CodeMirror to restart them there too, and fails if that line changes.

**Test.** `exact-deletes.test.ts`, "on Android, Enter gives one line break if the page stalls".

**Cost.** One more patch to check when CodeMirror is upgraded.
