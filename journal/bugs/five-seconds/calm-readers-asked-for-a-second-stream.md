# In calm, readers asked their standbys for a second stream

**Found by** a developer who saw laptops ignore their node's advice in a calm simulated crowd, and then by the recorded case that we wrote for that.

**How it showed.** With 300 readers on 15 nodes and no fault, standbys made 5,016 deliveries in six seconds.

**Cause.** A standby's reminder can come after the edit that it is about. The reader should then ping her node, and insist only if that does not answer. But pings were 400 ms apart, and she insisted without one.
She also stayed `OVERDUE` until the next review, and so took no advice.

**Fix.** A reminder always allows a ping, and advice is judged after a fresh review. The same scene makes no delivery.

**Test.** "Each false suspicion costs one ping" and "Advice itself shows" in `failover-cases.txt`.
