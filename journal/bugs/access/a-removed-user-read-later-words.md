# A removed user read later words

`StoryGuard` now judges the list and the token again after every answer that has content, and audits it. A route is exempt only by name.
A write whose answer is withheld gets 503, since a 404 would say that nothing was changed. It costs a list of sign-offs, and staff's reads of signed words, one more read quorum.

**How it showed.** An independent tester found it. A member was removed while her requests were on a paused node. When it woke, the list of sign-offs and the answer to a PATCH of fields gave her a later headline and slug. Neither answer was [ever audited](lists-of-sign-offs-were-not-audited.md).

**The cause.** Only reads of the text looked at the list after the content. The other routes looked before it.

**The test.** `RestrictedStoryTest.everyRouteOfAStory…` walks the OpenAPI description, and demands the audit line that only the second look writes. The pause itself is staged only by the tester's script.
