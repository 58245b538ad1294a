# `archive` chose an archived story as the successor

**Found by** a tester of the operator's tools.

**How it showed.** `archive budget` was stopped before it wrote `budget.5181`, and `--again` replaced that with `budget.14119`.
Archiving that one later chose `budget.5181` again. Each then carried on as the other, all answered 403, and every repeat failed.

**Cause.** An id counted as unused if it was empty and nobody's successor. A replaced successor that was never written is both.

**Fix.** An archived id is not unused either.

**Test.** `ArchiveTest.aSuccessorThatWasReplacedWhileEmptyIsNotChosenAgain`.

**Cost.** None.
