# A missing favicon could fail five browser tests

**Found by** a developer who ran the browser tests with a pause of 550 ms after each action.

**How it showed.** Five tests of locked storage failed for an error in the console. With no pause they passed.

**Cause.** They open `/icon.svg` for a tab that runs none of our code. The browser then asks for `/favicon.ico`, and logs the 404, unless the test has cut its line first.

**Fix.** `Machine.visitIcon` allows that one error. `forgive` now holds until the test's pages are closed, since an error of the forgiven kind could also come just after it.

**Test.** `offline.test.ts`. All five pass with the same pause.
