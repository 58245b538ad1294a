# After a restore, laptops said "Saved" of lost words, and could never save again

**How it showed.** A laptop that had seen a script's edit since the backup got neither `saved` nor
`refused` in that story again. A page said "Saved" of words that no node had, and signing out erased
them.

**Cause.** An edit waits for all that its stamp names. Only their own user may send lost steps, and
a script has no laptop. Nothing told a laptop what the cluster lacked, and its acknowledged counts
could only grow.

**Fix.** A node that has a read quorum tells a laptop which of its steps are lost. The user's own
count as unsaved again, on disk too. If others' do not come back within seconds, the laptop takes
them out and makes its user's edits again, with notes that map the old ids to the new. Colleagues
who return later place their words and deletes by those notes. A browser also checks every story
that it wrote in, when it reaches a new cluster of its desk. [design.md](../../../docs/maintain/design.md) has the
rules, under R8.

**Test.** `RecoveryTest`, which has a random test of four laptops with power cuts, `JavaLibraryTest`
and `restored-cluster.test.ts`.

**Cost.** The protocol, both clients' storage and the token have changed (CHANGELOG.md). A story
that needs a recovery saves nothing for 5 to 7 s. The recovery costs O(story) and reloads the page.
Each catch-up looks through the story's annotations. Not measured.

| Also considered | Why not |
| --- | --- |
| Any laptop resends everybody's lost steps | A reporter could then forge a colleague's words, and a script that ran again would have its words twice. |
| One laptop remakes everybody's words as its own | Two users would both do it, and nothing could decide between them. |
| Other content under the same ids | Laptops that have the first content would differ for good. |
| A rebase, as for a clone, with no notes | A colleague's "not" would land outside the words that it was typed in, and a user's second laptop would double them. |
| Waiting longer | A colleague may be away for days. |

Two recoveries at the same moment cannot see each other's notes, and
[are mended afterwards](crossing-recoveries-swapped-words.md).
