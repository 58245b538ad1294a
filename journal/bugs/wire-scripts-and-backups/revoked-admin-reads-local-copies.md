# A node that was alone showed a revoked admin its own copies

This was [fixed later](../access/a-lone-node-showed-a-revoked-admin-its-copies.md).

**How it showed.** A node is down during `revoke`, and returns while it can reach no other. A void
admin's token gets any story's history from its disk, the lists of archived stories and revoked
users, the status, and `?copy=local`. None has words from after the revocation.

**Cause.** Only an admin's POST waited for news from another rack.

**Fix.** In part. Every route for admins now waits, but for the status of the node and the cluster.

**Why the rest has no fix.** Take two runs in which a node is cut off, and an admin asks it with the
same token. In one, the others have since revoked her. The node has heard the same in both, so it must
give the same answer. For the honest admin that answer is laid down: `?copy=local` gives the node's
copy "asking no other node", and the fault run requires `/cluster` to work while all racks are apart.
So one of those would have to be given up. A newer token is no proof either, since it can be revoked
just as well. Such a node no longer [takes edits](revoked-users-edits-saved.md), so its copies
have only what it held when it was cut off.

**Test.** `RevocationTest.aNodeThatIsAloneShowsARevokedAdminNothing` checks what is mended, and that an admin
who is not revoked gets an answer to `?copy=local`. The node cannot tell the two apart, so it is then expected to fail.

**Cost.** Those GETs with an admin's own token need two racks, and take 2 s longer while a node is
down. The commands are not affected.
