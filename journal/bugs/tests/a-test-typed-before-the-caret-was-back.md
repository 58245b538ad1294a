# A test typed before the caret was back

**Found by** a developer who ran the browser tests with every timer of the page 250 ms late.

**How it showed.** In "typing stops while storage is held up…", the keys that followed "Go on typing" were not typed, in 6 of 6 runs.

**Cause.** When the dialog closes, the editor has the focus but no caret until a timer of CodeMirror's has run. The test did not wait for that.

**Fix.** It waits until the editor has taken the focus in.

**Test.** `offline.test.ts`, which then passed 10 of 10 with the same late timers.
