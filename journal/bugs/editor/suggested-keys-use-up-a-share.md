# Suggested keys use up a writer's share (open)

**How it showed.** With sixteen writers in a story, a suggested key stores 809 bytes of annotations in a suggestion of 20 characters, 904 in one of 200, and 1,805 in one of 2,000.
A node counts twice that, and 480 more. So by calculation one reporter's 135 MB last for about 60,000 keys, or 16 of the longest suggestions. Her edits to that story are then refused for good.

**Found by.** An independent tester estimated it, and a developer measured it.

**Cause.** Each key withdraws the suggestion and writes all of it again, with its base, so that "Saved" is true at once.

**Fix.** None yet. A later wording could name an earlier one of its author, and give only what differs. We estimate a third of the cost. That changes a stored format, the node's reader, five of the browser's and the rebase,
and there was no time left to have it tested independently. Storing less often would bring back [a worse bug](a-suggestions-first-second-was-not-saved.md).

**Test.** `own-suggestions.test.ts`, "a key of a long suggestion", which is expected to fail.
