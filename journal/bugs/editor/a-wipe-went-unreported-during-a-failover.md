# A wipe went unreported if the page was moving to another node

**How it showed.** "colleagues are told when somebody wipes most of the story" failed once in a run of the suite, at
a load of over 100. We found this cause by reading, and do not know for certain that it was that run's.

**Cause.** Only edits that arrived live were counted. During a move to another node they come in a catch-up,
and so short an absence gets no "While you were away" either.

**Fix.** A catch-up counts too, if the page was live in the last 10 s.

**Test.** `large-deletes.test.ts`, which failed without the fix.

**Cost.** None.
