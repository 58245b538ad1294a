# A stranger's body became the start of another user's request

**How it showed.** Through the shipped HAProxy, a request with `Expect: x` and a body let a stranger
empty a story in an admin's name, and a reporter read the admin's token.

**Cause.** Netty's aggregator answered 417, kept the connection, and read the body as the next
request. HAProxy then gave that connection to another client.

**Fix.** The node joins bodies itself, by one rule: a request is read to its end, or it is the
connection's last. It may give its length once, in the plainest way (`RequestHeaders`). That also
refuses `Sec-WebSocket-Key1`, which means a body of eight bytes to Netty alone. A `100 Continue`
waits for earlier answers, and the node itself leaves out the body of a HEAD. `deploy/haproxy.cfg`
has `http-reuse never`, so a later fault of this kind cannot cross users.

**Test.** `HostileCallersTest.aBodyIsNeverTakenForARequestWhateverIsExpected`, and the three tests
after it.

**Cost.** Each client connection to the balancer needs its own TLS handshake with a node. Not
measured. A body in `gzip, chunked` now gets 400.
