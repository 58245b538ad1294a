# After `cluster recover`, a guest went on serving lost edits as saved

A rebuild is now an event that every node hears of, and it then drops every story of which it is no home.
Its laptops open the story again, are told what the cluster lacks, and send their own lost edits back.

**How it showed.** A tester of the operator's tools kept a story open through a node that was no home of it.
One home was down while somebody typed, and then the other two lost their disks. After the command, the guest
answered "toll 30" and the homes "toll 3", for good. New edits through the guest were never saved.

**Cause.** Everything on a node assumes that what is saved stays saved. `cluster recover` is the one exception,
and only the shard's homes knew of it. The feed had the same mistake
([volumes](the-feed-split-after-a-recovery.md), [kills](a-recovery-undid-a-kill.md),
[words](lost-words-stopped-customers.md)).

**Fix.** Before a home begins to rebuild, it writes a rising number to the map that holds revocations
(`Rebuilds`). That map goes ahead of every reply between nodes. So a guest that was cut off or paused throughout
drops its copy before the rebuilt home's first report can complete a read.

**Not taken.** A guest could compare its copy with the homes' reports. That needs another round of probes
whenever a connection ends, and would do nothing for the feed.

**Also looked at.**

- The search index and the desk's rows come from the node's own disk. The log of puts is in its story.
  A node's author for sign-offs changes once the reloaded story lacks its last step.
- A revocation or an archiving is on every node that could be reached. If only the two lost disks had it,
  nothing can bring it back, so the command and the guide now say to repeat it.
- `--trust-copy` is no rebuild, since the operator states that nothing is lost. If that is untrue, the feed is
  [mended once the disk is found old](../wire-scripts-and-backups/a-wrong-trust-hid-a-kill.md). Guests and the feed can disagree as they did here after
  [two snapshots that nobody notices](../disks/two-snapshots-give-old-text.md).

**Test.** `AfterRecoverTest.theOtherNodesAgreeWithTheRebuiltStories`. The tester's case passes too, also with
the guest paused from before the loss until after the command. The simulator has neither this map nor a feed.

**Cost.** Each home that begins a rebuild makes all guests load their stories again, also those of other shards.
