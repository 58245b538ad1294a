# A writer was not told of an answer that overtook her

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** A suggestion that was undone offline was accepted meanwhile, or one was rejected while it was being typed. Its writer got no notice.

**Cause.** Nothing tied an answer to the keys that had crossed it.

**Fix.** [A suggestion is one thread](../../decisions/a-suggestion-has-wordings.md). Its writer is told once of any answer to a wording that she had changed, and of a rejection of the one that her caret is in.

**Test.** `suggestion-rules.test.ts`, "he is told", and `own-suggestions.test.ts`.
