# Killed and moved takes went out again

**Found by** an independent tester, before the release.

**How it showed.** After the last take was killed, "All that is new" began with the killed words, and a customer got them. A take that was cut and pasted to the end went out twice, and its label stayed on the next paragraph.
A sentence added to a take's paragraph was said to be sent already. And a correction from a successor repeated the take's own title, so a banned name survived `purge`.

**Cause.** One range stood for three things: what went out, what an update would send, and where new words begin. Killed takes had none.

**Fix.** A take now has the places of its sent words and of all their copies, by the notes that comments follow. A killed one keeps them. What is typed against its end is its own only up to the next take, and is new if it follows a finished sentence.
A title is inherited only within one story. The dialogs for a hold and a kill list takes by number, with their first words.

**Tests.** The last three in `takes.test.ts`, and `TakesTest.aCorrectionFromASuccessorDoesNotRepeatTheArchivedStorysOwnHeadline`.
