# `cluster recover` missed damage that nobody had asked for

**Found by** an independent tester.

**How it showed.** `restore` advised the command, which then said "No shard has lost two disks".

**Cause.** A node learnt that a story was damaged only by loading it.

**Fix.** `restore` already gave such a story the digest 1. A node reads every digest as it starts, and now notes those.

**Tests.** Both tests of giving up in `DamagedBackupTest` run the command first.
