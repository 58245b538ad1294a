# A newcomer inherited a quarantine before the saved steps, and went without them

A home that is copying now inherits a source's quarantine only once it has all that source's steps of
the author. Before, it waited only for the unsaved ones.

**How it showed.** Three votes saved X, and only A still knew so. A had quarantined the author. The
story had several pages, so A's report reached D before X did, and then A died. D refused X from B
and C, got in sync and objected. B dropped X, and a read lacked it.

**The cause.** A clean newcomer's quarantine is taken as proof that its sources differed. A report
lists saved and unsaved steps apart, and only one list was checked. The test of whether two sources
differ had the same omission.

**The fix.** Both use `Equivocations.hasStepsOf`.

**The tests.** `CopyingHomeTest.aNewcomerThatInheritsAQuarantineMidDownloadDoesNotGoWithoutSavedSteps`,
and `model forger clone move early_quarantine`.

**The cost.** None.
