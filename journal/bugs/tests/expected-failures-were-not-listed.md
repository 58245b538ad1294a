# Some expected failures were not among the known issues

**Found by** an audit of [the changed tests](../../runs/changed-tests.md).

**How it showed.** Three were only in limits.md. Later, two in `StandInTest` were in no list.

**Cause.** The three were taken for limits of any system. No cause is on record for the two.

**Fix.** [One of the three](../access/a-lone-node-showed-a-revoked-admin-its-copies.md) was a bug, and is fixed. The two are listed.

**Test.** None compares the marks with the list.
