# A revoked customer was still pushed the wire

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** `revoke times` succeeded, and its polls got 401. A story that was signed off 10 s later was pushed to it in full.

**Cause.** A revocation voided tokens, and the deliverer has its own.

**Fix.** A record notes the last revocation that its writer knew of, and a later one makes it count as having no URL. So no clock is compared, and the revocation is one order that needs no second write. The record's tag includes the revocation, so that a `customer set` which was held up cannot undo it.
A restore keeps the backup's revocations in every case. Before, it kept them only with `--keep-customers-tokens`, and the pushes would have resumed.

We chose "no URL" over "no words, but holds and kills". An admin also revokes to replace a leaked token, and that customer must then get the corrections that it missed, which its saved place gives. A revoked customer that polls gets no kills either.

**Cost.** A record from 0.4.0 knows only when it first had a URL. If its user was revoked after that, its pushes end at the upgrade, until a `customer set`.

**What failed.** The first fix counted every stored revocation. A second tester showed that the upgrade then silently ended the pushes, kills included, of a customer whose token had once been replaced. So only a revocation by this release ends pushes (`RevocationsTest`).
The same tester showed that a restore resumed the pushes of a customer revoked since the backup, and ended those of one that had been set again. `revoke` now leaves a note in the operator's folder as `customer set` does, and a restore repeats the later of the two (`ConfirmTest.aRestoreEndsAndResumesPushesAsTheOperatorLastDid`). [A rebuild needed the same](a-rebuild-got-pushes-wrong.md).

**Test.** `DeliveryTest.aRevokedCustomerIsPushedNothingUntilItIsSetAgain`.
