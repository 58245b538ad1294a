# The top bar's buttons moved under the pointer

**How it showed.** [A test's click](firefox-test-missed-a-moving-button.md) missed History. Each
colleague's face moved the buttons by 22 pixels, and the counts of marks and comments moved them too.

**Cause.** The bar is set from the right, and those were at its right end.

**Fix.** The faces come first, and a count sits on its button's corner.

**Test.** `live-editing.test.ts`, "no button in the top bar moves…". The Firefox test no longer waits for
the face.

**Cost.** None.
