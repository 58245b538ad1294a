# `status` counted a home that had just woken

A copy now counts only after a round of anti-entropy that began within the last 5 s, and after any pause or cut.

**Found by** an independent tester, on real nodes.

**How it showed.** A paused home missed 100 long stories. As it woke, `status` said that every shard had three copies, while its disk lacked 98 of them.

**The cause.** `status` asked whether a home is in sync. That means that it has lost none of its votes, which stays true through a pause.

**The fix.** Each node notes, by the clock, since when it has been in touch with each peer without a second's gap. `Shard.mayLag` compares that with the start of its last round.
A proof on the present connection would not do, since a pause need not end the connection. The only home that is in sync counts as before.

**The tests.** `LaggingHomeTest` and `ClusterStatusTest`.

**The cost.** `status` also fails on a cluster so busy that a round takes over 5 s.
