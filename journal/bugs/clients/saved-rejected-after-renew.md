# The npm client's `saved` rejected an edit that was then saved

**How it showed.** After a permanent refusal and `renew`, `saved` rejected at once with the old
token's reason.

**Cause.** Offering again kept the old refusal until the node had taken an edit.

**Fix.** A new token forgets a permanent refusal.

**Test.** `renewed-token.test.ts`.

**Cost.** None.
