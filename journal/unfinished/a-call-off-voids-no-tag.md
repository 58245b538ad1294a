# Not landed: a PATCH with no changes leaves a colleague's tag good

An independent tester found that one user's call-off of a PATCH has another user's PUT refused with 412, though the text is the same and no write had that tag. That breaks promise 21, and loses nothing.

[The patch](a-call-off-voids-no-tag.patch) marks a call-off's record, and takes an older tag if all writes since were call-offs. Tags and formats stay as they are.
With `WriteOracle`'s model changed to match, 126 of 300 seeds failed before, and 3 of 3,000 with the patch. We left it out for those three.

- **Records are sorted by Lamport time, and not by their turns.** A write that was planned before a call-off can now land after it, and then sorts before it. In the seed that we read, that seems to be why a PUT's twin got 412.
  By the same order, a tag from between the two could pass for good, which is worse than the bug. A call-off should state in its record how many records came before it, and a PUT should be planned again.
- **A user's own call-off should still void the tag for that user.** `ReplacementTest` demands it, so that a robot's held-up PUT cannot land afterwards.
