# Two more kinds of abandoned write landed late

A PATCH with no changes now writes a record, [within bounds](../../decisions/repeated-puts.md). `If-None-Match: *` fails once any script has written the text.
A PUT with no condition can still fill an emptied text late: it has the same bytes as a new one, which must work.

**How it showed.** An independent tester found it. A held-up "13" landed after an empty PATCH. A held-up first PUT filled a story that a later one had written and an editor had emptied.

**The cause.** The empty PATCH left no trace. The PUT asked only whether the text was empty now.

**The test.** `PatchTest.oneThatChangesNothingShutsOut…` and `ReplacementTest.anAbandonedFirstPut…`.
