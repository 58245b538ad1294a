# After a loss, an outsider can kill a made-up item of a restricted story

**Open, with no test.**

**Who found it.** An independent tester, once. Customers got the kill, with the story's id, and the desk's list said "killed".

**Cause.** Any editor must be able to kill an item that a restore has lost, by its `uri`. Nothing that is left tells such a `uri` from a made-up one.
