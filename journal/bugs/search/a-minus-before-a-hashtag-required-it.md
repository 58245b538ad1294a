# A minus sign before a hashtag required it

**Found by** an independent tester.

**How it showed.** `-#MeToo`, `-@ana` and `-$TSLA` listed just the stories that they should have ruled out.

**Cause.** A minus sign counted only straight before a letter or a quotation mark.

**Fix.** Other signs may stand between, on a node and in the page. `-$5` is still a figure, and `--` a dash.

**Tests.** `StoryIndexTest.aMinusSignRulesOutAWordThatBeginsWithASign`, and `search-terms.test.ts`.
