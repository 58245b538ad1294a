# A story in "English" went to no buyer of en

**Found by** an independent tester.

**How it showed.** The page took `English` and `en_GB`. The item went out as `und`, with no warning.

**Cause.** Only PATCH checked the value.

**Fix.** The page and both clients refuse it. A sign-off gets 422 if an older client has stored one.

**Test.** `EntitlementTest.wordsWhoseLanguageIsNoTag…`, `npm-client.test.ts`, and "a language that is no tag" in `desk.test.ts`.
