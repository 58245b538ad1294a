# "For me" misread mentions

**Found by** an independent tester.

**How it showed.** `@Rui Costa`, an address with an apostrophe and a Chinese name reached nobody.

**Cause.** The pattern guessed where a name ends.

**Fix.** The index has every possible end of a mention. Older comments are read again when their story next changes.

**Test.** `AddresseesTest.aMentionFindsAnyName…`.
