# A slow handshake made an old PUT look new

**Found by** the independent check (`SEED=2505`), and then in 5 of 5 staged restarts.

**How it showed.** A script sent one text to two nodes, of which one had just started. The other answered, and the script put a newer text.
Then the first node answered 200 too, and the story had the older text again. There was no balancer, `If-Match` or `X-Request-Start`.

**Cause.** A PUT was [dated](late-put-still-replaces.md) by when its headers were read. On a node that has just started, the TLS handshake before that takes 300 ms or more.

**Fix.** A connection's first request is dated by when the node accepted the connection. A wait in the kernel's queue before that is still not counted.

**Test.** `HttpPutTest.norDoesOneWhoseConnectionWasSlowToBegin`.

**Cost.** A script that opens a connection, puts through another, and only then uses the first, gets one needless 503.
On real nodes, three of four connections that were opened together got one. None did through the shipped HAProxy, and nor did
300 PUTs in a row over new or pooled connections.
