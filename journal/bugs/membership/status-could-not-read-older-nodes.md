# `status` could not read the nodes of 0.2.0

**Found by** nobody on record. No release had it.

**How it showed.** That is not on record.

**Cause.** A node's status had gained `witnesses` and `mayLag`, and the reader demanded every field.

**Fix.** That answer may lack fields.

**Test.** `ClusterStatusTest.aNodeOfTheLastReleaseIsUnderstood`.
