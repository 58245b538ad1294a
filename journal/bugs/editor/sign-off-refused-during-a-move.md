# A sign-off was refused under "Saved", as its laptop moved to another node

The page now judges that its copy is up to date in the same task in which it goes on to send.

**How it showed.** CI found it: "a kill that was left in doubt and then refused can be sent afresh" failed once, before it got to the kill. Repeated on a loaded machine, it failed once in 88 runs. The dialog said "This copy of the story may be old. Wait for 'Saved'", beside the word Saved. Nothing was sent, and a second press worked.

**The cause.** One to two seconds after a story opens, its node sends the laptop to a home. For some tens of milliseconds the copy is not live. `waitUntilSynced` saw a live copy, and then yielded for one task without looking again. If the move began in between, its caller found the copy behind, and refused. Any test that signs off soon after opening could meet it.

**A wrong guess.** The test's name suggested two kills with the same `signedAt`. But that time has milliseconds, and the page that the failed run printed had no kill on it.

**The same mistake elsewhere.** Accept shares the wait, and asks even if the copy is not live. The other waits for a live copy go on within the task that told them.

**The test.** `saved-version.test.ts`.
