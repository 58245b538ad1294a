# One item in NewsML-G2 ended node after node

**How it showed.** A reviewer and an independent tester each signed off 28 million `&`. One GET ended a node, and a deliverer took the item to the next.

**Cause.** The loan was 8 bytes a character. XML made 5 bytes of each, in a buffer that doubled and was then copied. The HTML of such words got 503 for good.

**Fix.** Both forms are made a slice at a time, and one of over 32 MB is sent that way. The same GET now gives 139,650,730 bytes. A long form is made twice, once to measure it.

**Test.** `SignedBodiesTest`.
