# Two `archive` commands at once wrote both of their texts

A command now saves a claim in the new story, and goes on only if it then finds no other's. So at most one of two texts is written.

**Found by** a tester of the operator's tools.

**How it showed.** `archive s --without mallory` and `archive s` started within a second. Both exited with 0, and the new story
had the text twice, once with the vandal's words.

**Cause.** Each looked for another's text only before it began to write.

**Fix.** The claim is an empty slug, which a story without fields always had. It loses to every other change of the slug.

**Test.** `RepeatedArchiveTest.twoCommandsAtOnce…`.

**Cost.** One more save and one more read. If each command sees the other's claim, both fail, and the new story is empty until
`--again`. A story without a slug now has an empty one.
