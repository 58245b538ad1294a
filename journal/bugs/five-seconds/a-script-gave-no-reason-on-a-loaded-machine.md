# A script that timed out on a loaded machine gave no reason

**How it showed.** At a load average of 150, `put --timeout=4s` to a closed port said only "not known
to be saved", and `ScriptsTest.aServerThatCannotBeReachedIsNamedWithTheReason` failed.

**Cause.** `Deadline` finds the reason on another thread, which must first load an HTTP client. When
the time ran out it printed whatever that thread had found, which could be nothing yet.

**Fix.** When the time is over, it waits for the finding about the first server.

**Test.** `DeadlineTest`, whose diagnosis is slower than its timeout.

**Cost.** A command that fails may end later than its timeout: by up to 5 s if the first server is
silent, and by 30 s at the very most.
