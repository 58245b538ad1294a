# A change that came in a catch-up left a merged sentence unmarked

**How it showed.** Ben's connection returned, "said" became "denied", and a moment later he typed
"not". Nothing was marked, and the sign-off did not warn.

**Cause.** The page noted when edits arrived only for live ones, and not for those of a catch-up or
of another tab.

**Fix.** It notes every edit that is applied while the text is on the screen (`Story.onShown`).

**Test.** `web/test/browser/clash-marks.test.ts`, "a sentence that changes in a catch-up…".

**Cost.** Speed was not measured. No format changed.
