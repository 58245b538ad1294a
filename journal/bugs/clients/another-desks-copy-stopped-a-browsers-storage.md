# After one failed read, another desk's copy kept a browser from storing a story

**How it showed.** A reviewer failed the first read of a story whose id another desk's copy had. The edits
reached the cluster, but were never stored or called saved, and the page reported failing storage for good.

**Cause.** The write found the other copy, started a read to choose a name, and then failed on purpose. A
failed write closes the connection, so that read failed too, at every retry.

**Fix.** The write ends quietly, and the read starts afterwards.

**Test.** "the desks' copies stay apart", in `restored-cluster.test.ts`.

**Cost.** None.
