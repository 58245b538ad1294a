# A hold or a kill that was taken during a backup can lose its slug (open)

**Found by** the [independent check](../../runs/promise-checks.md#seeds-6101-to-6103-at-3edabaf1), at seeds 6103 and 9102.

**How it showed.** The restored kill reached customers with the right revision and reason, but with no slug or language.

**Cause.** The backup had the request, but neither its verdict nor the record that the words had gone out. A stop names its item only by words that are known to be out.

**Fix.** None. Taking the slug from words that are only in doubt could break an embargo, which is worse.
The cure is [a backup that waits for verdicts](a-restore-listed-a-refused-update.md), and we did not build it.

**Tests.** `WireAfterLossTest.aKillThatCameDuringABackup…` is expected to fail.
