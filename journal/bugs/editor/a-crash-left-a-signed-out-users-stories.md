# A crash during a sign-out left the user's stories in the browser

**How it showed.** A tester of the clients killed Chromium and Firefox 10 to 40 ms after a click on "Sign out". They came back signed
out, with the saved stories still in IndexedDB, and nothing ever erased those. An erase that failed was dropped in the same way.

**Cause.** The sign-out is made durable first. Only the pages that were open then knew whose stories to erase.

**Fix.** The durable record of a change of token names the user who left, and the cluster that has their stories. Each page that
starts repeats that erase, until the next change of token.

**Test.** `sign-out.test.ts`, "that a sign-out did not get to erase".

**Cost.** One more transaction as a page starts, which it does not wait for. The browser keeps the last user's name until the next
change, as the name of their database already does.
