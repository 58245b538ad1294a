# On full processors, the repair after `cluster recover` began again for ever

A step of the repair that gets 503 is now repeated by itself, and a node that stands in waits as soon as the first node is back.

**Who found it.** A developer, in [the full-size fault run](../../runs/full-size-in-0.3.0.md).

**How it showed.** Nine minutes after `cluster recover` began, every sign-off and poll still got 503. There were only 36 stories with sign-offs.

**Cause.** Two mistakes fed each other. We saw both in thread dumps and in the flight recorder's exceptions.

- A node began a repair of its own once it had lost the first node for a moment, and never gave it back. Within three minutes all 30 were repairing.
  Each listed every shard twice, which took over two minutes, and then all wrote to the same ledgers.
- Only single reads and writes were repeated. An append to a ledger has 5 s for all of them, and then says "busy". That ended the repair, which began again with the listings.

Our first guess was that the command kept ordering new rebuilds. The orders on disk showed only three, all in the first minute.

**Fix.** `FeedRepair` gives every step that uses a ledger to its `Patience`. `FeedAfterRebuilds` asks whose repair it is before each step, and not only before the first.

**Test.** `WireAfterLossTest.aRepairGoesOnFromWhicheverWriteFailed` fails each write in turn. The stand-in's wait has no test, and the full size has not been repeated.

**What is left.** If the first node is dead, all the others still repair at once. That is safe, and no longer begins again.
