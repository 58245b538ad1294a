# Holes in the rules, and how they were closed

While writing the code we asked of each replication rule what one more failure at the worst moment
would do, and changed the rules to close the holes below. Some rare cases, with more than one
failure in the middle of a move, are left to an operator, and until then the shard refuses to
answer.

The rules had been reviewed before there was any code. The sections on R5 are from when two votes
saved an edit; [three votes or two pledges](forged-ids.md) have since replaced that.
[docs/design.md](../../docs/maintain/design.md) has the rules as they now stand. Holes that a test found are in
[bugs.md](../bugs/earlier.md).

## R5: a saved edit could rest on an unsaved one

Mallory gives one id two contents, P on home A and Q on home B. A second edit names that id as its
parent. Both homes log it, and its own author's checksum is the same on both, so it was saved,
though what it refers to was not, and means something different on each.

Now an edit is saved only after all that it refers to. And a laptop may refer only to saved edits
and to its own user's, so that nobody else's typing can hang on a dispute. At first homes did not
apply that stricter test to each other, because it would deadlock: after a restart a home's log was
all unsaved, a peer would hold those edits until they were saved, and they cannot be saved until
that peer has them and is in sync. That was a mistake, and the simulator found an equivocation
taking an honest edit off a disk with it ([simulator.md](simulator.md#equivocation)). Now the test
is the same everywhere. There is no deadlock, because a home can draw a conclusion from its log: an
edit is there only if all that it needs of other users had been saved.

## R5: "all three set it aside" let two contents win

Suppose that the three homes have three contents, P, Q and R, for one id. Each sees two others
contradict it, drops its own, and is free to vote again. P is resent to B, which still has A's old
vote for P, and saves it; meanwhile A and C save Q. Now a home whose content two others contradict
takes no other *unsaved* content for those steps. Simply giving up at the first mismatch looked safe
as well, and is not: a home may have saved Q, shown it to readers and crashed, and it would then
find Q unsaved in its log and drop it.

## R5: a laptop could aim for a checksum

A sum that anyone can compute can be made to collide. The nodes' checksum is keyed with the
cluster's secret, and laptops never compute one.

## R11: the replaced home is not always a good source

D replaces C, copies from B and C, and then votes with A for a new edit. D loses its disk, and
copies from B and C again, as the rule allowed. The edit is now on A alone, and B and D can answer a
read without it. So the replaced home counts only for a newcomer that has not lost a disk. For the
same reason it counts only if it was complete in one of the last two placements, and so not before a
spell away.

## R11: new disks and lost disks looked alike

A home marks on its disk that it has a complete copy. The rule "three homes without marks count as
complete once they have synced" would also have let two wiped homes rebuild silently from the third,
without the edits that only those two had. But a cluster whose data folders were not copied from
`init` must start. Peers' memory tells the two apart: a founder that nobody remembers is *fresh*,
and may be copied from.

## R11: a rolled-back disk could be copied before it was found out

Peers remember how far each node's disk had got, and say so when they connect, which is how a node
learns that its disk was rolled back. But a newcomer that has no such memory may ask it for its
shard sooner. It now claims nothing until the other homes have greeted it or been silent for a
second.

The memory can also be wiped out before it is used: a peer that dials first hears the new disk's
progress. So a greeting carries the memory in both directions. A test on real processes found that.

A disk could also overtake what its peers remembered. Each start writes a higher incarnation number,
so a rolled-back disk that started, and died before it had heard anybody, looked newer than all that
its peers remembered. It was never found out. The disk now keeps how far each incarnation got
(`DiskHistory`), and a peer's memory must be among them. Seed 60001483 found it, and
`RolledBackDiskTest` stages it.

Two disks could also have the same incarnation number. It was the time of day, or the last number
plus one if the clock was behind. So an empty disk counted on from what its peers remembered, the
original counted on from the same number when it was put back, and each passed for the other. In
seed 1003804 (at d9f7519) that showed only as a shard that stayed stopped, with two incomplete
homes. `ClockSetBackTest` turns it into a read that lacks a saved edit. Each new incarnation now
adds a random step of up to a million, and a millisecond counts as a million, so two such disks get
the same number about once in a million.

## R11: a pause looked like everybody else's silence

A home may go ahead without a peer that has been silent for a second. By the clock, that is true of
every peer after a pause of its own. So silence is counted in the node's own timer ticks, which stop
while it is paused.

## R13: one number, two placements

A ZooKeeper that has lost its data can give a number out twice. Votes and reports carry a
fingerprint of the whole placement, so they never mix. The rule had no way out of that state; now
the placement that has two complete homes takes the next number.

R13 also had a placement take effect once both homes that stay had fsynced it, which stops the shard
if one of them dies at that moment. Any two of the three old homes are enough, since every old pair
includes one of them; and a newcomer copies from just such a pair. So no separate step is needed.

With three rival placements under one number, each old home may take another. Once one of them has
heard the other two say so, each complete, it knows that no rival ever had two homes, and so that
nothing was saved under any. It renumbers the one with the lowest fingerprint, so all who see the
tie end it alike. A home's copy still counts as complete when it changes from one rival to another,
even if one of them replaced it.

With two rivals and the third old home dead or wiped, neither rival gets a second complete home, and
the third may have taken either. This was first left to `cluster recover`, in the belief that ending
it needs a statement from both newcomers. Seeds 1033121 and 2115 (at d9f7519) ran into it, and one
newcomer's turned out to be enough. If it has never been in sync for any story, all that its
placement saved is on two of the old homes, as if the shard had not moved, so the rival is an
ordinary move from there. The newcomer *gives way*: it gives the rival the next number, and fsyncs
that before it tells anybody.

The first version let a newcomer give way only if one of its two fellow homes had taken the rival.
That passed 1033121, but not 2115, in which the dead home stays in both placements.
`InterruptedMovesTest` stages both. If neither can give way, the shard still needs
`cluster recover`, and `RareMovesTest` stages that.

At first a newcomer that had restarted could not give way, since it did not know whether it had been
in sync for a single story. In seed 2131661 (at e950528) both had restarted, and the shard stopped.
Now a newcomer writes "never voted" with the placement by which it joins, and fsyncs the removal of
that before its first vote. The first story that is in sync ahead of its shard waits for that one
fsync. The old homes' placements alone cannot replace the record: the dead home may have taken
either rival, and so been either newcomer's second source.

## R13: a newcomer could be replaced before it had copied the shard

D replaces C, and E replaces D before D is complete. Then B loses its disk. E and B need two
sources, and have only A: C is no longer named, and D has only part. So the newest home is now
replaced only when it is complete, or has been silent for the whole wait after which any node is
given up, or is silent and retired.

What is left is two lost disks. D may have voted with B for a story that it had copied ahead of the
rest, so while D is silent nobody can answer without it, by any rule. If D returns, C and D together
do have all. To use that, a placement would have to name every holder of the replica slot since the
last complete one, and each would need a second kind of mark, for "incomplete, but has lost
nothing". That is a second way to become complete, for the return of a node that was declared dead,
and was not built. `cluster recover` ends it, and C and D then hand over what they have.

One case of it needs no new mark, and seed 1040419 (at d9f7519) found it. D was taken for lost, C
took its own replica slot back, and A died before C was complete again, so the shard stopped
although only A's disk was gone. C still has all that it had when it left, and D can tell from its
request to join, which is on its disk, that it has all its own votes. So D calls itself *partial*,
and C may count it as a source. C does not keep this across a restart. `InterruptedMovesTest` stages
it, and checks that the shard refuses to answer if either has lost its disk.

## R11 and R14: deleting a shard forgot a request to join it

This one was a regression in the code, and not a hole in a rule. D replaces C. C asks for its slot
back, and before that is granted it finishes handing over and deletes the shard. The deletion also
removed C's request to join, which is what shows that C has cast no vote since. So when the grant
came, C looked like a home that had lost its disk, and could not copy from D. With one more disk
lost it had a single source, and the shard stopped. No answer was wrong.

Seed 188003106 found it. Since 676ad4f, deleting a shard keeps a request that may still be granted.
`InterruptedMovesTest` stages it.

## A newcomer is no witness

Simulator seed 2132287 (at e950528) ended in an old read. Home A's disk was replaced, and A and B
saved more edits while D began to replace C. Then A's original disk was put back, with its seal. It
could reach only D, which had never met the other disk. So A took itself for a restarted home, D
copied from it, and the two answered a read without those edits.

A restarted home now counts the newest home as a witness only if that is complete, or if the home
that it replaced has connected too. This costs no time, since A and a partial D are no quorum.

A complete newcomer can also have missed the other disk. We reasoned through two ways to close that.
Passing on second-hand news of incarnations fails, because a later one overwrites the one that
matters. Trusting a newcomer only after A has met it complete can stop a shard for good when one
node dies. It takes a disk that returns with its seal, whose bytes are those of a snapshot taken when
it was removed. So it is the case that [design.md](../../docs/maintain/design.md#outside-the-promises) leaves to
`restoresSnapshots`. The model finds it with `deaf_newcomer`, and `StaleReportsTest` shows that the
setting closes it.

## A late memory voided a finished copy

In seeds 2130954 and 2045188 (at e950528) an empty or restored disk copied a shard in full. Then a
node that had been cut off came back and remembered the earlier disk, so the home threw its marks
away. Another home lost its disk at about that time, and the shard needed an operator. Marks that
such a disk has earned by copying now stay.

That began as three special cases, for an empty disk, a restored folder without marks, and one whose
first shard had caught up. The last was known only in memory. Now each mark, and each request to
join, names the incarnation that made it, and a memory voids only those that are no later than it.
A disk that voted in between had to meet a source first, and so has a later number.

## A request to join outlived its disk

In seed 2101479 (at e950528) D asked for C's place and lost its disk. ZooKeeper granted the request
0.4 s later. D's new disk had no record of asking, so it had to assume that the lost one had voted,
and would not copy from C. Then A lost its disk. B and C were both complete, yet the shard stopped.

To vote, the lost disk needed two of the old homes to have the new placement. So if all three have
greeted the new disk without that placement, the lost one never voted, and the new one takes the
request as its own. The two homes that stay would not be enough. If A and D save an edit and both
lose their disks, A and B may both know of no move, and D would rebuild the shard from B and C
without that edit. `InterruptedMovesTest` stages both cases.

## A dial waited for a process that had died

In seed 2121210 (at e950528) B's machine picked up A's dial, and then lost power. B started again
and called A, but A kept its dial for the 4 s that a slow peer gets. The third home was dead, so for
3 s after the heal the shard had no quorum, and the dead home could not be replaced. Two homes
differed on a forger's unsaved steps, which only a third home can settle, so their disks still
differed after five seconds.

A node now dials again at once if a peer that calls it has started since the dial was picked up. The
incarnation number gives that time. It compares two machines' clocks, but a wrong guess costs only
one more dial or the old wait. `PeerTest` has both sides. Two homes have since learned to [settle such a
dispute](disputes.md).
