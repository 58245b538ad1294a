# A copy from History took the struck-out words too

A copy or a drag from History now leaves out struck-out words, unless nothing else of the body is selected.

**Found by** a tester of the clients, in Chromium and Firefox. The version "Police said 15 died. He was guilty." was copied, pasted and saved as
"Police said 1512 died. He was not guilty."

**Cause.** The dialog's text has the words that a revision cut, and only a decoration strikes them out. A copy is plain text.

**Fix.** A filter takes them out of what is copied. Struck-out words in the headline, in the note and in a sign-off's list of changes cannot be selected.

**Test.** `history.test.ts`, "a copy from the history…". The sign-off's list has no test.

**Cost.** To copy a headline's cut words, the user must go to an earlier version.
