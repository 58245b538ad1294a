# "For me" misread mentions

The index now has every possible end of a mention, and names are folded before they are compared. Older comments are read again when their story next changes.

**How it showed.** An independent tester found it. `@Rui Costa`, an address with an apostrophe and a Chinese name reached nobody. `@Rui` stayed in the list of `rui` after his answer.

**The cause.** The pattern guessed where a name ends, and only one of two comparisons folded case.

**The test.** `AddresseesTest.aMentionFindsAnyName…` and `theLastWordAnswers…`.
