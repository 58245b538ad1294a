# Keys that went ahead were not counted among the day's writes

**Found by** a second reader, in the code.

**Cause.** A home [sends a key ahead](../../decisions/keys-ahead-of-the-news.md) to the other two, and counted it only when it took the key itself. If the laptop hung up before the news came, the other homes saved the key uncounted.

**Fix.** The key counts when it goes ahead.

**Test.** `KeysAheadTest.keysThatGoAheadCountAmongTheDaysWritesThoughTheirLaptopHangsUpBeforeTheNews`. Before the fix, a user with a limit of 2,000 wrote 6,000 characters.
