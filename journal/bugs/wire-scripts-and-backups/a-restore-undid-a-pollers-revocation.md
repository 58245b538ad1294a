# A restore brought back a revoked customer's token

**Found by** an independent tester, on unchanged nodes.

**How it showed.** A customer that polls was revoked after the backup. Its record had been set over HTTP. `restore --keep-customers-tokens` made its token good again.

**Cause.** `revoke` left a note only for a user with a URL, or with a record in the same folder.

**Fix.** It notes every revocation, since any user may be a customer that polls. `restore` and `confirm` repeat them all. A later restore that keeps tokens stops at any of them in an earlier restore's folder, and asks whether that was a trial. A tester found that our first version stopped only at a known customer's.

**Test.** `ConfirmTest.aRestoreThatKeepsTokensRepeatsTheRevocation…`.
