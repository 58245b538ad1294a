# A node that was cut off searched for revoked users

A node now lists and searches only with news from another rack, by the rule that it has for
[edits](revoked-users-edits-saved.md). Otherwise it answers 503.

**Found by** a tester, who cut one node off, revoked a reporter and archived a story.

**How it showed.** The node refused that reporter the text, but answered her searches, with passages. It
also showed readers the archived story's words. Once that happened with no cut: the node had been down, and
reached only a peer with a new disk.

**Cause.** An index answers by itself, and `partial` was taken for enough of a warning.

**Fix.**

- `GET /api/stories` waits up to 2 s for an answer to a ping from at most 2 s before the request. Then it
  checks the token again, and leaves out what is archived by then, also from a shared answer.
- `archive` outlasts those 2 s if a node does not confirm, as `revoke` did already.
- A peer that shares shards with the node, and claims to hold none of them, is no source of news. That
  goes for edits too.

**Limits.** A peer that shares no shard with the node is believed, and so is one whose disk is an old snapshot that
does not show as a copy.

**Tests.** `SearchTest.aNodeThatIsAloneCannotKnowWhatIsNewAndSaysSo`, the last test of `WholeSearchTest`, and
`UnawareNodeTest.aPeerWithAnEmptyDiskIsNoSourceOfNews`.

**Cost.** With two racks out of reach there is no list, where there was a partial one, and the page shows the
laptop's own stories. No story could be read then either. One rack gone changes nothing. Each list asks the
core's thread once more, and `archive` takes a second longer while a node is down.
