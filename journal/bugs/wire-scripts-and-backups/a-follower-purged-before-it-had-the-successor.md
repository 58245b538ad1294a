# A followed folder had neither a purged story nor its successor

**Found by** an independent tester, on three unchanged nodes of 0.4.0.

**How it showed.** The follower was down during an archiving and a purge. Just after its return, its folder had neither text. `restore` said "Restored 0 stories", and exited with 0.

**Cause.** A large successor is fetched beside the rounds, and its archiving waited for it. The purge did not.

**Fix.** A purge waits with its line's archiving. A restore that repeats a purge and knows of no successor names the story, and exits with 1.

**Test.** `FollowerRoundsTest.aStoryIsPurgedOnlyOnceItsSuccessorHasCome`, for a large successor and for one whose shard is moving.
