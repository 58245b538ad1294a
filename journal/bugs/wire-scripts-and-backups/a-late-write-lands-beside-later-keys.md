# A script's unanswered write could land beside later keys

**Found by** a review of the design. An audit showed that the 30 s were no bound while no two homes are up.

**How it showed.** In the simulator, a home logs a write and fails. The others save a key and answer a read. The home returns, and the write lands.

**Cause.** A home votes for every valid edit, in any order.

**Fix.** [A home cancels an undecided PUT when it has a key that the PUT lacks](../../decisions/a-key-cancels-a-put.md). [Two earlier prototypes](../../decisions/script-writes.md#built-and-left-out) had been left out.
For a PATCH, which must merge with typing, this [remains a limit](../../runs/limits-checked.md#a-third-reading).

**Tests.** `LateWriteTest.anUnansweredPutDoesNotLand…` and `aKeyThatIsSavedWhileAPutIsPlanned…`. All six of their cases fail without the rule.
