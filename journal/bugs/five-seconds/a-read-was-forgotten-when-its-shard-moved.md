# A read was forgotten when its node joined or left the shard

**How it showed.** Reads got 503 after 2.5 s while shards moved, although two homes were answering.

**Cause.** A node drops a story when it becomes a home of it, or ceases to be one. `HostedStory.drop`
reopened the subscriptions, but one-off reads went on waiting on the dropped story. So did sign-offs.

**Fix.** Such a wait starts again on the newly loaded story, within its first 2.5 s. A sign-off only
looks for its edit there, and does not make it again.

**Test.** `ReadDuringMoveTest`, for reads.

**Cost.** None.
