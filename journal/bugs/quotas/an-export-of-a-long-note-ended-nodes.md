# The export of a long note ended each node that was asked

**Found by** an independent tester, on three real nodes.

**How it showed.** A note had 36 million control characters. One GET of the story ended a node with OutOfMemoryError.

**Cause.** The export reserved memory for the body and its HTML only. JSON spells such a character in six bytes.

**Fix.** The export counts the headline and the note as it copies them, and measures its JSON before it makes it. One that could never fit gets 422.

**Test.** `CostlyRequestsTest.readsThatAreLargerThanTheirStories`.

**Cost.** The JSON is written twice, the first time to a counter.
