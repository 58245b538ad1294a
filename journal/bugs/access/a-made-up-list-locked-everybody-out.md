# A made-up list locked everybody out

A node now believes in a lost list only if its cluster was restored or rebuilt. There it cannot tell a false claim from a true one. The audit names the claimant, and an admin can undo it.

**How it showed.** An independent tester saw it by reading, and the simulator confirmed it. A reporter's altered laptop named an access record that never existed, and the node restricted the story to her.

**The cause.** That had been thought harmless while any reporter could restrict any story.

**The test.** `RemovedUserTest.aMadeUpListLocksNobodyOut…`.
