# Fault scenes ran without the access lease

**Found by** an audit of [the changed tests](../../runs/changed-tests.md).

**How it showed.** No real node runs so.

**Cause.** A switch turned it off, since some scenes could not be staged with it.

**Fix.** Every scripted scene runs with it and without.

**Test.** `ClonedLaptopTest`, `StalledShardTest` and the other users of `ScriptedCluster`.
