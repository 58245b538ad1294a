# An import's uri outlived a purge

**Found by** an independent tester, who attacked [the fix](a-successor-lost-an-imports-status.md) that caused it.

**How it showed.** A story's `uri` ended in a banned name. After the manual's steps and `purge`, the successor's export still had it.

**Cause.** A successor now carries that field, and neither the page nor a PATCH could change it.

**Fix.** A PATCH of the fields can clear it, and the steps for erasing a name say so.

**Test.** `FieldWriteTest.anImportsUriCanBeClearedButNotSet`.
