# An item whose embargo ended during a move was never pushed

**How it showed.** Three independent testers found it, with `restore --keep-embargoes` and an item signed over an hour before.

**Cause.** After a restore the deliverer asked for what had been taken in the last hour, and the embargo schedule was read from the present.

**Fix.** A node makes a new position of the saved one: no further in the log than that was, and an hour before it in both the log and the schedule.

**Test.** `FeedLanesTest.anEmbargoThatEndsDuringAMove…`.
