# Android's keyboard wrote over a colleague's words

**How it showed.** Ana was composing "gui" when Ben typed "not " before it. The story then read
"guiltyyt". This was Chromium with an Android user agent, and not a real phone.

**Cause.** On Android, CodeMirror takes input through an `EditContext`. The DOM got no
`compositionstart`, so the guard that holds back nearby edits never started, and the keyboard's
positions went stale.

**Fix.** The editor turns the `EditContext` off, so Android composes in the DOM like every other
browser. A composition that has been idle for 15 s is now ended before the edit that waited for it
is applied. We first kept the `EditContext` and listened to its events. Then an edit in an earlier
paragraph still gave "guiltyltylt", since CodeMirror mistracks a composition at the end of the text.

**Test.** `web/test/browser/exact-deletes.test.ts`, under "a word that is being composed", for a
desktop and for Android.

**Cost.** The switch is not in CodeMirror's documentation; the tests fail if it stops working. Real
keyboards have not been tried, and ending an idle composition takes the focus away for an instant.
Speed was not measured. No format changed.
