# A push ignored `Retry-After`

**Found by** a reviewer, with a mock customer.

**How it showed.** A receiver that answered 429 with `Retry-After: 3600` got 121 posts in ten minutes.

**Cause.** Nothing read the header.

**Fix.** It is obeyed for up to 5 s. So that receiver is still tried about as often.

**Test.** `WebhooksTest.aUrlsPasswordIsSentAndRetryAfterIsRead` and `OutboxTest.retryAfter…`.
