# Refilling a disk takes over five seconds (open)

**How it shows.** An empty disk needed 6.6 and 7.4 s for 10,000 one-line stories, with nobody typing.
Reads and saves go on meanwhile, on the other two homes.

**Cause.** Each story is loaded, subscribed to and written by itself, 32 at a time. On the simulator's
clock, with disks of 2 ms and no cost for work, that alone takes 2.8 s for 10,000 and 6.4 s for 25,000.
We take the rest to be the processors. Since a disk can hold more than any network carries in five
seconds, no fix can cover every size.

**Test.** `RefillTimeTest`, which is expected to fail.

**What failed.** With 256 stories at a time, two runs took 5.3 and 7.8 s, in turn with the two above
on a machine that was busy with other work. That shows no gain, and it would take more from keystrokes.
Copying a shard's keys in bulk was not tried.
