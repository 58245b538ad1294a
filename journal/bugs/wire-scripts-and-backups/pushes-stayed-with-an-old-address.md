# Pushes never followed a customer to its new address

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** A customer's name moved while its old server answered 503. In 150 s the new server got neither the item nor its kill. The same happened with two addresses, of which the first answered 503.

**Cause.** The pool of connections had no time to live, and kept a connection after a failure. Apache's client tries another address only if it cannot connect.

**Fix.** A post that fails ends its connection, and `AddressOrder` puts that address last. Every connection ends after 10 s, since an old server may also go on answering 200.
Our first try noted the failure under the socket's host name. A resolver need not set that, and the test with two addresses failed, so it goes by the URL's host.

**Test.** `WebhooksTest.aServerThatTakesNoPostsKeepsNoneFromTheHostsOtherAddress` and `.postsFollowANameThatHasMoved`. No test waits out the 10 s.
