# A flood through the balancer closed honest new connections

**How it showed.** `GreedyUserTest` once lost an honest request to a closed connection. That run
could not be repeated, but the scenes below close such a connection every time.

**Cause.** All unauthenticated connections were in one pool, and a new one counted under its
address. An attacker with more connections than the pool holds is evicted and reconnects all the
time. Once his new connections outnumbered his old ones, the shared address had the most, and its
oldest went, whoever's it was. Behind a balancer, connections that had loaded the page without a
token counted under that address too.

**Fix.** Connections that have sent no request have a pool of their own, so only a whole pool of
others that are silent at the same time can push one out. After a request without a token, a
balancer's connections are told apart by `X-Forwarded-For`.

**Test.** `HostileCallersTest.aUsersReconnectingDoesNotCloseAnHonestNewConnection` and
`aFloodThroughTheBalancerClosesNoHonestConnection`.

**Cost.** A node may keep 8,192 unauthenticated connections, where it kept 4,096.
