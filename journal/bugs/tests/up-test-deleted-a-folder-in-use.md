# `UpTest` deleted a folder that was in use

**Found by** the suite.

**How it showed.** The deleting failed once.

**Cause.** Its nodes were still stopping, and now write their audit's place as they do.

**Fix.** It ends them first.

**Test.** `UpTest`.
