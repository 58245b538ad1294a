# Closed connections used up a quota for good

**How it showed.** After 2,800 TLS connections of a stranger's had closed, 34 MB still counted as
unfinished. Every paste or PUT of more than one TLS record was cut off until a restart.

**Cause.** One read can hold two TLS records. If the first got the connection dropped, the second
was counted after everything had been given back.

**Fix.** A closed `ClientChannel` ignores what it is handed, and counts nothing more.

**Test.** `HostileCallersTest.bytesThatAreHandedOverAfterTheCloseCountForNothing`. Every test in
that class also checks that all quotas end at zero.

**Cost.** None.
