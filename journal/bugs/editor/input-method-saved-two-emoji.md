# Choosing among emoji in an input method saved a wrong one too

**How it showed.** Stepping through 😀, 😢 and 😡 saved "😀😡".

**Cause.** CodeMirror finds a change by comparing UTF-16 units, and most emoji share their first.
The change began in the middle of a character, and was refused.

**Fix.** Such a change is widened to whole characters.

**Test.** `web/test/browser/exact-deletes.test.ts`, "becomes the last emoji that was chosen, and no
other".

**Cost.** Speed was not measured. No format changed.
