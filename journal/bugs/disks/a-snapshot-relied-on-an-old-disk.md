# Two old disks gave old text, though the third home knew that one was old

**How it showed.** We found it while proving why the simulator may leave out two snapshots, and
staged it. Homes `a` and `c` save a verdict alone, and both are put back from snapshots. `b` remembers
more of `a` than its snapshot has. But `c` reached both `a` and `b` before those two had met. It was
then in sync, and `b` and `c` answered without the verdict, and went on doing so.

**Cause.** A folder that may be old offered itself as a source to another such folder at once, before
the homes that could find it out had spoken.

**Fix.** It claims nothing until both other homes have greeted it since its start.

**Test.** `TwoOldDisksTest`. The simulator now restores two snapshots whenever one can be found out.

**Cost.** Availability. After a blackout, a cut between two homes now keeps the third waiting too. No
two of them could serve before either. If only two homes rebooted and one of those cannot reach the
third, the shard now waits for that cut to heal.
