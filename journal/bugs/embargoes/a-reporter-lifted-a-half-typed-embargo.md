# A reporter lifted an embargo that an editor had begun to retype

Three independent testers found it. An editor pressed Backspace once in the date. A reporter could then clear it, and the next release went to customers at once.

**Cause.** The page saved `unfinished 2099-…` from the first key, and the rule that guards an embargo read that as no embargo.

**Fix.** The page saves only a finished date, and any stored value that is no time leaves the last time in force ([the decision](../../decisions/embargo-rule.md)).

**Tests.** `EmbargoesTest` and `embargo.test.ts` share `embargo-changes.tsv`. `live-editing.test.ts`, "retyping part of an embargo…", has the page.
