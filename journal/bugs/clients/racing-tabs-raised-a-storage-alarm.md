# Tabs that stored at the same moment raised an alarm

**Found by** a developer, who followed up a tester's report of one such alarm that named `IDBDatabase`.

**How it showed.** Three Chromium tabs typed in one story for six seconds. Each said "This browser cannot store your edits. UnknownError." two to five times, until its next write worked.

**Cause.** Of two tabs that add the same head to a log, one gets a `ConstraintError` and should try again. Chromium 156 gives that to the request, but aborts the transaction with an `UnknownError`.
We read the transaction's error first. So a lost turn counted as a failure of storage, and closed the connection.

**Fix.** If a request's key was taken, that is why its transaction failed.
We did not see the exact wording of the tester's alarm, so we cannot be sure that it had this cause.

**Test.** `racing-tabs.test.ts`, in which the browser itself refuses a taken key.
