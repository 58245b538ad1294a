# Pages disagreed on a refused sign-off

**Found by** an audit, which compared the pages.

**How it showed.** wire.md said that a body which got 422 never goes out. Promise 18 has some judged anew after a restore.

**Cause.** None is on record.

**Fix.** wire.md has that exception.

**Test.** None. No test compares what pages say.
