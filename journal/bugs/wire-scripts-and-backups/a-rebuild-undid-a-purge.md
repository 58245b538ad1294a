# A rebuild undid a purge

**Found by** an independent tester, on three unchanged nodes.

**How it showed.** A story was archived and purged while one home was down, and the other two then lost their disks. The operator followed the manual. The banned name was served again, and went into new backups.

**Cause.** The last disk had the words and not the orders. The operator's folder had both orders, but only `restore` read it. The manual had the operator repeat archivings, and said nothing of purges.

**Fix.** `cluster recover` gives the folder's archivings and purges again *before* it rebuilds, so no shard ever serves those words. Afterwards it writes each lost successor's first text from its record, since a purged story cannot be archived anew.

**Test.** `RepeatedArchiveTest.recoverRepeatsTheArchivingsAndThePurge…`.

**What is left.** Commands that were run from another copy of the folder must be repeated, as the command says. If `recover` is stopped after its last shard and before that writing, the successor is empty until a laptop returns it.
