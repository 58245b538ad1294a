# Held words were never pushed after a split (unchanged)

**Found by** the independent check, once, at seed 9101.

**How it showed.** A release, its correction and their hold were signed off just before a cut. A customer was pushed only the hold.

**Cause.** Inferred: words give way to a hold that has waited 5 s for the records' homes.

**Fix.** None. Release 0.2.0 already let a revision that a later one has overtaken be left out, and otherwise the hold would wait for the whole cut. The check excuses only killed words, and still does.

**Tests.** `PushPermitsTest.wordsThatCannotBePermitted…` demands this behaviour.
