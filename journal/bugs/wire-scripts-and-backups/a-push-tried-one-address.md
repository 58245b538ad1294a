# A push tried only its host's first address

**Found by** a reviewer, with a mock customer.

**How it showed.** A name with a dead first address and a live second got nothing.

**Cause.** The JDK's client resolves one address.

**Fix.** Pushes use Apache's HttpClient 5, which tries each.

**Test.** None. `WebhooksTest` has no host with two addresses.
