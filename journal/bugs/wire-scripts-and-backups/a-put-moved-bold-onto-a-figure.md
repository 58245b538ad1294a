# A PUT moved bold from a name onto a figure

A line now takes its namesake's styles unless all of it comes from that line.

**How it showed.** An independent tester found it, in a ranking of 30 rows that all began with the same word.

**The cause.** A line counted as unmoved if its first kept letter was its namesake's, though the diff had built the rest from other rows.

**The test.** `ScriptStylesTest.boldNamesStayBold…`.
