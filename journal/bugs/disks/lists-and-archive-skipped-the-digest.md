# Lists and `archive` took damage that still decoded

**Found by** the author of [the fix for three other readers](three-readers-skipped-the-digest.md), who listed it as left open.

**How it showed.** We changed entries on the disks of stopped nodes. A list then called itself whole, though it went by a killed story's missing sign-offs, or by an access record that nobody had made.
A command that read a story off the disks got words that nobody had typed.

**Cause.** These reads load no story, and did not compare the entries with their digest.

**Fix.** A list leaves such a story out, does not cover its shard, and has the node load the entries, which begins their repair. So another home answers, or the list says `partial`.
The last page of a story's entries is marked if they do not match. `archive`, `history` and `backup` then go by the other two disks, or say that the story is damaged.
Refusing that page would have been shorter, but a backup keeps even a damaged story's bytes.

It costs a list a few more look-ups for each story that it considers, and such a command one more pass over the story. We timed neither.

**Tests.** `DecodingDamageTest` and `EmptiedHomeTest.bothPassOverADisk…`.
