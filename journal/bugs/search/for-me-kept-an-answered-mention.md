# "For me" kept an answered mention

**Found by** an independent tester.

**How it showed.** `@Rui` stayed in the list of `rui` after his answer.

**Cause.** Only one of two comparisons folded case.

**Fix.** Names are folded before they are compared.

**Test.** `AddresseesTest.theLastWordAnswers…`.
