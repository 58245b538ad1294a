# A wiped member of ZooKeeper was slow to rejoin

An empty member now rejoins once both others serve and have all that either had when it first heard
from them. `status` fails until it has caught up.

**How it showed.** In a fault run, a host of ZooKeeper died 15 s after another had been wiped, and
was never replaced. The wiped member was still waiting, and may not vote without the third. `status`
had shown nothing.

**The cause.** We could not stage those 15 s. With quiet processors the member was back in under 4
s, also while the others were paused or written to. Reading found two things that can hold it up.
The member waited until the other two reported the very same zxid, twice in a row. While ZooKeeper
is being written to, that is luck. After 3 s it asked only once a second, and asked every node, so
that one silent node cost seconds in each round.

**The fix.** The wait is there so that the empty member cannot help elect one that lacks a write
which it had itself acknowledged. All those are older than the first full round of answers, so that
round sets the mark. While all three hosts answer, only they are asked, four times a second.

**Left open then**, and [since fixed](an-empty-member-kept-a-dead-node.md). If a second host dies in the seconds that remain, ZooKeeper waits until it is started
or retired, and no shard moves. `status` says so, and stories save on their other two homes. A write
may have been on only the emptied disk and the dead one, so the last member cannot know that it has
every write. Letting the empty member vote after some time would heal this, but ZooKeeper could then
give a placement's number out twice (R13), so we did not try it. `EmptyMemberTest` shows the wait,
and that `cluster retire` ends it.

**The tests.** `RejoinPolicyTest` and `ClusterStatusTest`. `BadDisksTest` also wipes a member while
the others are written to, but that passed before the fix too.

**The cost.** None that we know of.
