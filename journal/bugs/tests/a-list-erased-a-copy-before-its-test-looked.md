# A story list erased a copy before its test looked

**Found by** a run of the suite on a loaded machine.

**How it showed.** `restricted-story.test.ts`, "the desk erases a stored story that its user has lost", waited 20 s for a request that never came.

**Cause.** The test restricted the story with the list open, reloaded the list, and waited for it to ask about the story. If the first page's own look came after the restriction, it rightly erased the copy, and the second had nothing to ask about.
Holding that first request back gave the same failure.

**Fix.** The test leaves the list while the story is restricted. It asserts what it did before.
