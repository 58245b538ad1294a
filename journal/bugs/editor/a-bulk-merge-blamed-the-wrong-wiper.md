# A bulk merge blamed the wrong colleague for a wipe

**Found by** an independent tester of [that change](../../decisions/bulk-merging-in-a-browser.md). No release had it.

**How it showed.** The warning of a large deletion named an innocent colleague in four runs of six.

**Cause.** A whole slice was put down to whoever had deleted most in it, even of their own draft.

**Fix.** We undid the change.

**Tests.** None, since the code is gone.
