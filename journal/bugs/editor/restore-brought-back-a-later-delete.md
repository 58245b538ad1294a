# A restore brought back what was deleted after History was opened

**How it showed.** Eve opened History to take back a typo. Ben deleted a sentence meanwhile. Her restore brought it
back with no mark, though her dialog had never listed his delete. A tester of the clients found it, and suspected a
second fault: after "about 12" became "exactly 15", restoring the selection "12" gave "exactly 1512". Restoring
"about" removed all of "exactly 15".

**Cause.** A restore typed again every deleted character of the version, whenever it was deleted. And nothing tells
which part of a rewrite stands for the selected words.

**Fix.** A character comes back only if the dialog had listed a delete of it. A selection that went together with
its neighbour is refused, if it would run into a new word or delete new words.

**Test.** `web/test/browser/exact-deletes.test.ts` ("a restore does not bring back…") and `web/test/page/history.test.ts`.

**Cost.** The user must select all that was rewritten, or copy the old words. No format changed.
