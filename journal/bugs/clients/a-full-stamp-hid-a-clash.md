# After a restore, a delete's full stamp hid a clash

A tester of [the fix for deleted doubles](deleting-a-double-lost-the-word.md) found it. That fix had caused it.

**How it showed.** Ana had edited a story in 20 sittings, and her laptop had recovered. Ben added "not". Cleo had that
word, and deleted one of Ana's in the same sentence while Ben took "not" back. "The jury found him guilty." had no mark.
Without Ben's second edit the sentence was marked needlessly. It was so for a PUT, a Java laptop and a browser.

**Cause.** Cleo's stamp was full of Ana's authors, and named nobody else. So she seemed never to have had "not".

**Fix.** In place of over 8 authors, a delete names the frontier and those of them that no stamp has named. These
build on all the others. In a crowd that is no shorter, so the review also no longer concludes from a full
stamp that its author never had a word.

**Test.** The three cases after `afterManySittings` in `mending.test.ts`, and
`PlanBuilderTest.aDeleteOfTheWordsOfAUserWithManyAuthors…`. All failed without the fix.

**A first attempt** took the shorter list however few the authors were. In 18,000 random runs each delete still built on
all of them, and no letter was lost. But two runs kept a deleted letter, where one had before. We did not find out why.

**Cost.** An edit with a full stamp is marked beside a colleague's delete, even if it never had the deleted words. In a
crowd of 16 or more, such a delete can still be marked needlessly. Speed was not measured.
