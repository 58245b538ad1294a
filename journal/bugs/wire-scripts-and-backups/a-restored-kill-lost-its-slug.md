# A hold or a kill that was taken during a backup could lose its slug

**Found by** the [independent check](../../runs/promise-checks.md#seeds-6101-to-6103-at-3edabaf1), at seeds 6103 and 9102.

**How it showed.** The restored kill reached customers with the right revision and reason, but with no slug or language.

**Cause.** The backup had the request, but neither its verdict nor the record that the words had gone out. A stop names its item only by words that are known to be out.

**Fix.** The restore no longer makes up a sign-off under that id. It [repeats the stop under a new one](../../decisions/a-restore-never-guesses-a-verdict.md), so an id never has two contents.
The repeat has no slug either, since taking one from words that are only in doubt could break an embargo.

**Tests.** `WireAfterLossTest.aKillWhoseVerdictIsLost…` replaces the test that was expected to fail. `CutBackupTest` tries every cut.
