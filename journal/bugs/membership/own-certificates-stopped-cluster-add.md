# With the agency's own certificates, no node could be added

**How it showed.** An independent tester replaced `desk/ca.pem`, as the manual said. `cluster add` then failed with "ca.key is not the key of its certificate", and wrote no `node.json`.

**The cause.** The command always signed a certificate, as the first authority in `ca.pem`. Reading it showed a second mistake: if `tls` in `node.json` pointed outside the folder, it overwrote the key and certificates there.

**The fix.** It signs as whichever authority has `ca.key` for its EC key. If none has, it writes the rest of the folder and names the files to provide. It names, and never writes, those outside the folder.
While `init`'s authority is in `ca.pem`, a missing or wrong key is still an error, since the operator may only have forgotten to fetch it.

**The tests.** Three in `ClusterFolderTest` failed before. The tester's script now adds a node, which joins.
