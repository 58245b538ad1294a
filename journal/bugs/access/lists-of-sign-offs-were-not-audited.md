# Lists of sign-offs were not audited

**Found by** an independent tester.

**How it showed.** `GET …/sign-offs` gave an admin a restricted story's embargoed headline, and left no line in the audit.

**Cause.** `StoryGuard` recorded nothing for that route. By reading, nor did it for the fields that a PATCH returns.

**Fix.** It [audits every answer that has content](a-removed-user-read-later-words.md).

**Test.** `RestrictedStoryTest.everyRouteOfAStory…`.
