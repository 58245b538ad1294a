# After a wrong `--trust-copy`, a kill came back to its story and never reached customers

A node now remembers when an operator vouched for its disk. If a peer then finds that disk old, the wire is repaired, and cursors go back
to that time.

**How it showed.** By reading, and then with real nodes. A home was started on a copy from before a kill, and trusted while the only
other home with the kill was down. Sign-offs filled two volumes. That home then came back, and its story listed the kill, but a customer that
went on with its cursor never got it.

**Cause.** The kill's entry returned to a volume that cursors had left. With one old disk no rebuild follows. With two it does, but its
repair goes back only to the first volume that is not full.

**Fix.** `--trust-copy` leaves its time in the data folder (`TrustedCopy`), until every other node has been heard. If the disk is found
old meanwhile, the node waits until it is in sync again, and then begins a rebuild that names that time. The repair goes back to the first
volume with a sign-off from ten minutes before it, or later.

**Not taken.** `--trust-copy` could be a rebuild itself. That would stop the wire for a repair after every power cut, and again when
the third rack returns, though the operator is nearly always right.

**Test.** `WrongTrustTest`.

**Cost.** One more file. After a wrong trust the wire stops for a repair, and customers get every item since the command again.

**Limits.** Until the other home is back, reads are old and the kill is missing, as the guide warns. Its story then shows it a little before the
feed does, for as long as the old disk takes to catch up. The way back goes by clocks, so one that is over five minutes fast when the command
runs can make it too short.
