# A change that came in a catch-up left a merged sentence unmarked

**How it showed.** Ben's connection returned, "said" became "denied", and a moment later he typed
"not". Nothing was marked, and the sign-off did not warn.

**Cause.** The page noted when edits arrived only for live ones, and not for those of a catch-up or
of another tab.

**Fix.** It notes every edit that is applied while the text is on the screen (`Story.onShown`).

**Test.** `web/test/browser/clash-marks.test.ts`, "a sentence that changes in a catch-up…".

**Cost.** Speed was not measured. No format changed.

**Found by a second reader.** A page that opens before its story has come now takes the whole story
for recent, and a change to words that their author had "only just written" was never marked. So for
3 s "denied" and "not" merged with no mark. Words that came before the caret was placed now count as
read: "a sentence that changes after placing the caret is marked, although it had only just come".
