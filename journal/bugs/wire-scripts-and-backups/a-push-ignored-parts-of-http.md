# A push dropped its URL's password

**Found by** a reviewer and an independent tester, with mock customers.

**How it showed.** `customer set` took a URL with a user and a password, and posts had no `Authorization`.

**Cause.** The JDK's client ignores a URL's user.

**Fix.** Pushes use Apache's HttpClient 5, and send the user as Basic.

**Test.** `WebhooksTest.aUrlsPasswordIsSent…`.
