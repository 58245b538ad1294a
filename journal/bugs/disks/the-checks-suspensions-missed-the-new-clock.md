# The check's suspensions missed the nodes' new clock

**How it showed.** A tester of [the fix for slewed clocks](machines-took-themselves-for-reverted.md) suspended a real node for 15 s
as the check of the promises does. It did not notice, though it had before that fix. So those rounds tested less than they say.

**Cause.** `shim.c` did not shift `CLOCK_MONOTONIC_RAW`. Besides, Java looks `clock_gettime` up in the C library itself, past
any library that is preloaded.

**Fix.** The shim shifts that clock, and answers that look-up. The product is unchanged.

**Test.** By hand: the same node again says that it has missed 14.9 s. The suite has no test of the shim.

**Cost.** The shim needs glibc 2.34 or later.
