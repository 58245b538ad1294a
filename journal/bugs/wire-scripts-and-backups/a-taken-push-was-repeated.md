# A push that got a 2xx was repeated for ever

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** Two customers answered 2xx at once, with a slow or a cut body. Three items were posted 15 and 37 times in 50 s.

**Cause.** The client read the body after our handler had given its verdict, and a failure there replaced the verdict.

**Fix.** The status line completes the verdict. The body is read afterwards, for at most 100 ms, only so that the connection can be kept.

**Test.** `WebhooksTest.a2xxIsEnoughThoughItsBodyNeverEndsOrIsCut`.
