# A `transact` that threw saved half of its edit

**Found by** two independent testers.

**How it showed.** A robot deleted "12" from 12,400 and passed 13 as a number. The insert threw, and ",400" was saved.

**Cause.** Only a function that returned a promise had its steps taken out. After any other error they stood.

**Fix.** Any error that leaves the function takes out all its steps. An inner `transact` that throws fails the outer one too, even if its error is caught, since half of it would otherwise be saved. The story stays open.

The Java client has no such call. Its edits of several steps, such as a new headline, check their input before the first.

**Cost.** Taking steps out rebuilds the replica, which is O(story), and subscribes again. A program that relied on the calls before an oversized one must catch that error inside the function.

**Tests.** "leaves nothing of a transaction" and "a listener's transaction that throws" in `npm-client.test.ts`.
