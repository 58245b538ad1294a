# A PATCH inserted `false` as a word

**Found by** an independent tester, at 42f9f8a8. We repeated it on three real nodes at f32bd2d4.

**How it showed.** A change with `"inserted":false` got 200, and the story had the word "false". A number was inserted as it was written.

**Cause.** `PatchBody`'s mapper read any scalar as a string. A PATCH of fields refuses `false`.

**Fix.** It takes only a string for a string. Anything else gets 400.

**Test.** `PatchBodyTest.onlyAStringIsInserted`.
