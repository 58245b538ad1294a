# After two crossed PATCHes, a reporter lifted an embargo

**Found by** an independent tester.

**How it showed.** With one tag, one editor cleared an embargo and another brought it forward. Both got 200. Nodes showed the second's time, yet a reporter could clear it, in 20 of 20 stories.

**Cause.** Both passed the check of their tag. The rule then took the clearing, while nodes [showed the raw value](an-erased-half-date-blocked-sign-offs.md).

**Fix.** [They take turns](a-given-up-patch-undid-a-later-embargo.md), so the second gets 412.

**Tests.** `ScriptFaultsTest.ofThreePatchesOfTheFields…` failed first.
