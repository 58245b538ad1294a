# After a takeover, each revision of a backlog waited 2.5 s

**Found by** a fault run with five restarts of the deliverers.

**How it showed.** Two customers lacked an item's ninth revision 20 s after the faults had ended. We found this cause by reading, and did not trace that run.

**Cause.** A claim for any customer counted as a post that might still be on its way to all.

**Fix.** Only a claim for that customer does.

**Test.** `PushPermitsTest.aCustomerThatWasBehind…`.
