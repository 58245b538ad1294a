# A revoked admin read and archived stories through a node that was down

**How it showed.** As the node returned, a void token got new words from `POST /api/backup/stories`,
and archived a story for good.

**Cause.** The token was checked again only after a GET, and an order was written before the node
had heard from anybody.

**Fix.** Every route that only reads is checked again afterwards. Every POST for admins first waits
to hear from another rack, and is checked again then (`AdminWriteQuorum.guarding`). The commands'
own tokens are exempt: they need the cluster's secret.

**Test.** `RevocationTest.aNodeThatWasAwayTakesNoOrderFromARevokedAdminAndGivesHerNoStory`.

**Cost.** A POST with an admin's own token needs two racks, and takes 2 s longer while a node is
down.
