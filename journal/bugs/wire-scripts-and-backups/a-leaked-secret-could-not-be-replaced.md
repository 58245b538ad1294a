# A customer's leaked secret could not be replaced

**Found by** a reviewer, by reading.

**How it showed.** Whoever had the secret could forge that customer's pushes for good.

**Cause.** Only a customer's first record drew one.

**Fix.** `customer set --new-secret` replaces it at once. An overlap would only help whoever had stolen it.

**Tests.** `DeliveryTest.aSecretIsReplacedOnlyOnRequest`.
