# An abandoned PUT replaced a later text

**How it showed.** Behind the shipped balancer a node stalled. A script gave up on "guilty", and
then put "not guilty" and got 200. The node woke, and the story read "guilty".

**Cause.** The only guard was that the node saw the connection close, and HAProxy kept it open.

**Fix.** HAProxy has `option abortonclose`. Also, each plan records when its PUT arrived, and a PUT
that a later one has overtaken gets 503. A node notices that it has stalled for a second or more,
and takes what it reads in the next 2 s to be as old as the stall. At first it counted any PUT since
the stall began as later. That refused a script which went from node to node just after one had
woken, and `HttpPutTest` caught it. Later fixes cover a request that is
[held up on the network](late-put-still-replaces.md), and one whose successor
[changed nothing](late-put-replaced-an-unchanged-text.md).

A reviewer found that a PUT on a node that had just woken was recorded as being as old as the stall,
so it overtook nothing. It is now recorded by when it was read.

**Test.** `HttpPutTest.norDoesOneWhoseConnectionStaysOpen`, which has no balancer, and
`AbandonedPutTest`.

**Cost.** One more value in the field `put` for each PUT, and a 503 for one that was overtaken. Not
measured.
