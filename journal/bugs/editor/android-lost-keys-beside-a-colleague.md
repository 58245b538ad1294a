# On Android, Backspace or Enter was lost when a colleague typed at that moment

**How it showed.** A test of Android's keyboard failed once with "Cannot read properties of null
(reading 'force')". A reviewer read that part of CodeMirror, and then staged the loss in Chromium with
an Android user agent. No real phone was used.

**Cause.** On Android, CodeMirror reads Backspace, Enter and the end of a composition at the next frame.
If the text changes first, it drops them. The error came from the same code, when no key was pending.

**Fix.** Remote edits wait while input is pending. This reads two fields that CodeMirror does not
document. The build patches the line that threw, and fails if that line changes.

**Test.** `exact-deletes.test.ts`, "on Android, Backspace is not lost if a colleague's key comes in its
frame". For the error, "can be ended just before the editor redraws, with no frame between".

**Cost.** On a phone, a colleague's edit can show 50 ms later. No format changed.
