# Machines took themselves for reverted, or for copies, when they were not

Four false alarms of [the new](a-machine-reverted-with-its-memory.md)
[checks](two-snapshots-give-old-text.md) are fixed. None loses anything, but
with a home down or empty each stops shards until it is back, or until `--trust-copy`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node came back empty on a machine with a longer uptime, whose time was 2 s fast. Every other node doubted itself, so nobody could refill it. | Its clocks were compared with another machine's. | A reading names its boot, and only readings of one boot are compared. | `FalseRevertsTest.aNodeThatReturnsEmpty…` |
| A pause counted as missed time, if it fell between two readings of the node's own clock. | The later one dated the ping. | They are read in the other order. | `ShardTest.aPauseBetweenTwoReadings…` |
| A disk counted as a copy if Linux named it in another way, or one read in `/sys` failed. | Any two names were compared. | Only names from the same file, and of the same scheme, are. | `DataFolderTest.aDiskThatIsNamedInAnotherWay…` |

`FalseRevertsTest` also has what held: long pauses, queued pings, jumps of the time of day, restarts,
a suspended peer, all machines suspended together, and drift of one part in 1,000.

**A slewed clock.** Chrony corrects a wrong time by running both clocks up to a twelfth faster. If a machine
gained over a second so while it was cut off or its node was down, the nodes that met it doubted themselves. To
allow for that much drift would hide reverts of up to a minute. So on Linux, `MachineClock` now reads
`CLOCK_MONOTONIC_RAW`, which is not slewed, and which a revert takes back just the same. The allowance of one part
in 1,000 must now cover the error of the hardware, which is usually under one in 10,000.

`MachineClockTest` plays the kernel, and `FalseRevertsTest.aClockIsSlewed…` has what the nodes then see. By hand, one of three real
nodes was restarted with a C library that added 3 s to the two clocks that chrony slews. Before the fix both others
doubted themselves, and after it neither did.

**The cost.** Linking the native call takes 0.2 s of a busy processor at each start, on a thread of its own.
Eight more bytes in `Clocks`, `TellClocks` and their fact on disk. A snapshot that is restored
on another kind of disk counts only as a reboot. No real clock was slewed.
