# A restore brought back a wrong table, which counted as checked

**Who found it.** The developer who made crossings follow their tables, by reading the rule.

**How it showed.** A row missed a new column. An editor mended it and checked the table. Somebody then restored the earlier version, and the wrong table could be signed off.

**Cause.** A check settles the steps that crossed, for good. Undoing the mend crosses nothing.

**Fix.** `RestoredRows`: a row or a table needs a check again if it has an unchecked step, and has just the letters and tabs that it lost between the crossing and its first check. So it does not matter whether a restore, an undo or a script brought them back.
Two other rules were rejected on paper. Asking for a check of every later edit, or of every edit to a mend's characters, would refuse a robot's table at each update for ever.

**Test.** `RestoredRowsTest`. Its first case was an expected failure before.

**Limits.** A wrong row that comes back with other letters is not recognised. A figure that returns to a value from that period asks for one needless check.
