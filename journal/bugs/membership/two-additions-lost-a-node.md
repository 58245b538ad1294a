# Adding nodes at once left one out of `cluster.json`

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** Three `cluster add` commands at once all exited with 0, and the file lacked one of the nodes for good.

**Cause.** `add` and `retire` read the file and wrote it again, with no lock.

**Fix.** Both hold `cluster.lock` meanwhile.

**Test.** `TwoAdditionsTest`.

**Cost.** A command that is stopped just then makes the others wait. If root makes the file, other accounts are refused until it is
deleted or given to them. The error names it.
