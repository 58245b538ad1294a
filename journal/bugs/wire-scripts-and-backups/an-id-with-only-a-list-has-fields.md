# An id that had only an access list had fields

**Found by** an independent tester, at 42f9f8a8. We repeated it on three real nodes at f32bd2d4.

**How it showed.** Its `/fields` gave 200 while its `/text` gave 404, and a PATCH of them made an empty story. An unused id gets 404 for both requests.

**Cause.** Both routes took any saved step for a story, and a list is saved as steps.

**Fix.** They ask `StoryExistence`, as the text's routes do.

**Test.** `RestrictedStoryTest.anIdThatHasOnlyAList…`.
