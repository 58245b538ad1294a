# `restore` and `up` in a copied cluster folder changed the original

**How it showed.** A tester copied a cluster's folder. `restore` into the copy said "Restored", filled the original's nodes,
and left the copy's empty. `up` in a copy edited the original's stories, and in a moved folder it failed.

**Cause.** `cluster.json` has absolute paths, and the commands followed them.

**Fix.** `ClusterFile.read` gives paths into the folder's old place as paths into the folder that was named.

**Test.** `ClusterFileTest`.

**Cost.** None. A script that reads the copy's `cluster.json` itself still finds the old paths.
