# A rebuild ended a resumed customer's pushes, and resumed a revoked one's

**Found by** an independent tester, on three real nodes, just after [revocations began to end pushes](a-revoked-customer-was-still-pushed.md).

**How it showed.** A revoked customer was set again while one node was down, and the other two then lost their disks. `confirm` said that its record was put back, but no kill was pushed to it.
If the revocation itself was what they lost, the customer was pushed new stories.

**Cause.** Whether pushes have ended depends on two numbers: the second of the last revocation, and the last revocation that a `customer set` has undone. `confirm` put neither back.
Only `restore` read the operator's note of a revocation, and it guessed the other number from the backup's revocation.

**Fix.** The two numbers are one value, `PushRevocation`, and each only grows. The operator's folder notes both, and `restore` and `confirm` both take the greater of the folder's and the cluster's. `confirm` shows who is then revoked.

The tester's proposal was to write the number with a record that is put back. That misses a `customer set` that only resumes pushes, since its record looks like the old one and is not put back.
Reading found three more cases, which the same rule closes:

- A `customer set` between the rebuild and `confirm` cannot name a revocation that the cluster has lost. The folder knows which came first.
- A restore undid a revocation that came just after a `customer set`, if both were made while the backup ran.
- A second restore of a backup did not ask about the first restored cluster's revocations.

**What is left.** A lost `revoke` that was run from another folder, or over HTTP, is known to nobody. `confirm` asks whether every former customer is revoked. Until `confirm`, a customer whose revocation was lost is pushed holds and kills.

**Test.** `CustomersAfterRestoreTest.afterARebuildPushesAreEndedOrResumedAsTheOperatorLastLeftThem`.
