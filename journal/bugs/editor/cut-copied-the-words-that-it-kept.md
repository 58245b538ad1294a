# A cut copied the words that it kept, so a paste doubled them

**How it showed.** Ana selected a sentence, Ben typed "not" into it, and Ana cut and pasted it. The "not"
stayed in the old place, as it should, and was in the pasted sentence too.

**Cause.** CodeMirror fills the clipboard from the selection, before our filter spares any words.

**Fix.** A cut that keeps words copies only what it deletes. The result is the same as if Ben's word had
arrived after the cut: Ana is told, and both the old place and the moved sentence are marked.

That alone made things worse: the moved sentence lacked its "not" and had no mark. The review saw two cuts
with the kept word between them, and followed neither. It now reads the cut's claim not to have noticed that word.

**Test.** `clash-marks.test.ts`, "a cut leaves off the clipboard the words that it keeps", in a browser.

**Cost.** None known. Speed was not measured.
