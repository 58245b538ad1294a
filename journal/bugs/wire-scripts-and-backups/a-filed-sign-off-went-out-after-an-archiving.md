# A sign-off that was only filed went out after an archiving

**Found by** an independent tester, by reading. It was shown with the wire's code on a cluster in memory, and not on real processes.

**How it showed.** A node died after it had filed a release. The story was archived, and the feed's next reader then had the release taken. By then the successor could have a later embargo, or the old words could have been purged.

**Cause.** Only the request's own node looked for an archiving, before it filed the request.

**Fix.** Whoever would offer such words to the ledger offers a refusal, with 422, if their story is archived. Holds and kills still go out.

**What is left.** A verdict that the dead node had already offered to the ledger is adopted by the next append, as Paxos demands.

**Test.** `SigningTest.wordsThatWereOnlyFiled…`.
