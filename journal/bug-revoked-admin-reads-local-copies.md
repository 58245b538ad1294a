# A node that is alone shows a revoked admin its own copies (open)

**How it showed.** A node is down during `revoke`, and returns while it can reach no other. A void
admin's token gets any story's history from its disk, the lists of archived stories and revoked
users, the status, and `?copy=local`. None has words from after the revocation.

**Cause.** Only an admin's POST waited for news from another rack.

**Fix.** In part. Every route for admins now waits, but for the status of the node and the cluster.
`?copy=local` is defined to ask no other node, and a node that asks nobody cannot know of a
revocation that it missed. So that has no fix unless the definition changes. The status has no
story in it, and whoever mends a node that is alone needs it.

**Test.** `RevocationTest.aNodeThatIsAloneShowsARevokedAdminNothing` checks what is mended, and is
then expected to fail.

**Cost.** Those GETs with an admin's own token need two racks, and take 2 s longer while a node is
down. The commands are not affected.
