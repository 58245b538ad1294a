# Pages overstated what a script keeps

**Found by** an audit, which compared the pages.

**How it showed.** They said that none replaces words unread, though `put --overwrite` does. And a text was "exactly the input", though CRLF and a byte order mark are changed.

**Cause.** None is on record.

**Fix.** The README and promise 21 name both exceptions.

**Test.** None. No test compares what pages say.
