# A failed redraw could leave the old text on screen

**How it showed.** It was not seen in use.

**Found by.** A second reader of the code.

**Cause.** The editor's new state was made outside the `try`. If that threw, the editor took no more changes, but was not hidden.

**Fix.** It is made inside, and only if it is needed.

**Test.** `editor.test.ts`, "for which no state can be made".
