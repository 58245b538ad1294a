# `cluster add` overwrote a key outside the new node's folder

**Found by** a developer, by reading, while fixing [another fault of that command](own-certificates-stopped-cluster-add.md).

**How it showed.** If `tls` in `node.json` pointed outside the folder, the key and certificates there were replaced.

**Cause.** The command always signed a certificate, and wrote it where `tls` pointed.

**Fix.** It names such files, and never writes them.

**Test.** `ClusterFolderTest.aKeyOutsideTheNodesFolder…`.
