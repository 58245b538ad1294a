# A robot slowed with each write, and was refused within a night

**Found by** an independent tester, who ran the manual's recipe, and by an audit of the limits.

**How it showed.** Each write was slower than the last. The version in `/proof` grew by 20 characters a write, until the manual's PATCH was too long for a command line. After about 25,000 writes the story refused the robot.

**Cause.** Each write had an author of its own, and every report, read and version names every author. The ledger of turns began anew only for writes that changed nothing, and each write read it five times.

**Fix.** A node keeps a robot's author for its next write, any write begins a new ledger when one is full, and the recipe pipes its body. [The decision](../../decisions/a-robot-keeps-its-author.md) has the figures, and what still grows.

**Test.** `TurnTakerTest.aRobotsWritesAddNoAuthorsAndNeverReadALongLedger`.
