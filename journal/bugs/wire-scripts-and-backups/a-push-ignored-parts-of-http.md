# A push dropped its password, tried one address, and ignored Retry-After

**How it showed.** A reviewer showed each with a mock customer, and read that a leaked secret could not be changed.

**Cause.** The JDK's client resolves one address and ignores a URL's user. Nothing read the header, and nothing drew a second secret.

**Fix.** Pushes use Apache's HttpClient 5, and send the user as Basic. `Retry-After` counts for up to 5 s. `customer set --new-secret` replaces the secret at once: an overlap would only help whoever had stolen it.

**Test.** `WebhooksTest`, `OutboxTest.retryAfter…` and `DeliveryTest.aSecretIsReplacedOnlyOnRequest`.
