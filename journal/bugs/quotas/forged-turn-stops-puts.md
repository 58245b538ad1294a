# A forged vote made a user's PUTs to a story loop

**How it showed.** After `vote 999999999 2 a` in the field `put`, each PUT of that user's to the
story ran for its 30 s and failed.

**Cause.** The next turn had ten digits, so `PutLog` could not read its own vote. A last round did
the same.

**Fix.** No put skips a turn or a round, so only those that follow on from the first count. More
digits would only have moved the fault.

**Test.** `PutAttemptTest.aForgedVoteWithTheLastNumberDoesNotStopLaterPuts`.

**Cost.** None.
