# A removal's margin was less than a clock's slew

A list is now acknowledged 2,300 ms after it is saved, which costs each change 0.3 s.

**How it showed.** A reviewer found it. It came from reading, and was not staged.

**The cause.** 2,000 ms on one node had to outlast 1,900 on another. Chrony may slew each by a twelfth, which needs 2,246.

**The test.** `AccessPolicyTest.aListIsInForce…`.
