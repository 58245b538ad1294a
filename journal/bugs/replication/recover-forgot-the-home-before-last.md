# `cluster recover` forgot the home before last

A rebuilt shard now has what any former home still stores, and not only the last one to leave. After two
moves, the command also waits for every node that does not answer, since any may have been a home.

**How it showed.** It was suspected from reading [the last fix](recover-went-on-without-a-former-home.md),
and then staged. An edit is saved on `b` and `c`. `d` takes the slot of `c`, and is given up for `e` before it
has copied anything. Then `b` loses its disk, which is the only one lost. The command rebuilt the shard without
the edit, and did not mention `c`. With a forger's rival on `a`, the rival was saved under the same ids.

**Cause.** A placement names only the last node that left, so nobody asked `c` or took its unsaved steps.
Besides, `c` loses its mark at the second move, and a node without one kept its pledges to itself.

**Fix.** `FormerHomes` lists the nodes that say that they store the shard, and the silent ones that may. A home
that is being recovered copies from all of them, and takes over their pledges. A node that left two moves ago
passes its pledges on. No other home is bound by it, though one that has the very steps pledges them, as it does
when a guest asks.

**Not taken.** A list of earlier homes in the placement would name fewer silent nodes. But it changes three
formats, and it would have to grow until somebody knew that each had deleted the shard.

**Test.** `RecoverAfterTwoMovesTest`. Its scene with the rival still failed until the pledges were passed on.
In our first attempt the newest home also waited for `c` to record its registration, for ever. Seed 9100183 of
`--disputes` found that, and the test now requires all three homes to be in sync. The model has no `cluster recover`, so it says nothing of this.

**Cost.** Availability: a shard that has moved twice is not rebuilt while any node is silent, unless its newest
home is complete or `--without` names that node. An old pledge of such a node can double a clone's words, which
[we prefer](recover-ignored-the-former-home.md) to losing saved ones.
