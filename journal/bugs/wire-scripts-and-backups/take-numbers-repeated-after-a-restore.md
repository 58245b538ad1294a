# Take numbers repeated after a restore

**Found by** an independent tester of 0.4.0.

**How it showed.** A robot's story was begun after the backup, and takes 1 and 2 went out. Ten minutes after the restore the robot wrote it again, and a customer got a second take 1.

**Cause.** Numbers jumped only if the story's first surviving edit was older than the loss. A story that was lost whole has no such edit.

**Fix.** After a loss, numbers jump for every story whose id may have been used before. Jumping for all would give every later story of the agency numbers of eight digits, for good. So a story still counts from 1 if its id has the form that the editor draws, with a date two days or more after the loss, and its first edit is later than the loss too.

**Tests.** `TakesTest.aStoryThatARestoreTookWholeRepeatsNoNumberWhenItIsWrittenAgain`, and the one after it.
