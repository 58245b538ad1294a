# A machine that was reverted with its memory went unnoticed

A node now notices a revert by a peer's memory of its disk, or by the time that its own clock has
missed. It stays open where the hypervisor moves that clock on, and no peer remembers more.

**How it showed.** Homes `a` and `c` saved a verdict while `b` was cut off. `a` died, `c` was
reverted, and `b` and `c` answered without the verdict.

**Cause.** Nothing restarts and nothing is mounted, so neither check of R16 ran. And `DiskHistory`
accepted any count of writes for the present incarnation.

**Fix.** A peer that remembers more than this process has told it shows a rollback. Besides, a revert
takes the machine's monotonic clock back to the snapshot, whereas it goes on while a process is paused.
Nodes tell each other their clocks before anything else on a connection, and then each second. If both
of a peer's clocks have gone on a second more than this machine's, its shards become *unverified*, and
wait for both other homes (`RevertDetector`). The readings are on disk, so either node may have restarted.
A peer that has rebooted shows nothing, but is unverified itself.

| Other witness | Why not |
| --- | --- |
| The machine's own wall clock jumping ahead of its monotonic one | It comes only when something sets the clock, which may be after the first answer or never. A correction by NTP looks the same. |
| A peer's wall clock alone | One wrong clock would make the whole cluster wait. |
| Broken connections, or a long gap between ticks | A paused process has both. |
| The generation id | Linux reports a change only in the kernel's log, which an ordinary account usually may not read. |

**Still open** if the hypervisor gives the machine the time that it has missed, or under a second is
missed, and no node that it reaches has heard of the later state. The node then has the same memory,
disk, clocks and messages as one whose process was only paused while a home died. To wait in one case
is to wait in the other, and so to need an operator after one pause and one crash, with no disk lost.
Which hypervisors move the clock on was not tried.

**Tests.** `ShardTest.aMachineThatWasRevertedWithItsMemoryIsCopiedAgain`, and four in `OldDisksTest`.
By hand, a real node was restarted in a time namespace that lacked ten seconds, with one home dead. Reads
got 503 until that home was back, and 200 after a pause or a plain restart. No real machine was reverted.
`OldDisksTest.aRevertThatEvenTheMachinesOwnClockHidesGivesNoOldAnswer` is expected to fail.

**Cost.** A machine that is suspended for over a second counts as rebooted. If another home is down
just then, its shards wait for that home or for `--trust-copy`. `restoresSnapshots: "never"` turns this
off. Two new messages, and a small write for each peer every ten minutes. Not measured.
