# Pages disagreed on killed words

**Found by** an audit, which compared the pages.

**How it showed.** Promise 26 could be read to let anybody fetch them, where wire.md gives 410 below an editor.

**Cause.** None is on record.

**Fix.** The promise says that it takes an editor.

**Test.** None. No test compares what pages say.
