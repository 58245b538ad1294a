# A restored story showed a list that was not enforced

**Found by** an independent tester of our fixes.

**How it showed.** A large story was restricted while it was still on its way to the follower. Once restored it said "restricted", and anybody could read it.

**Cause.** The small copy of its list had overtaken it, and reads go by the story's own records.

**Fix.** `restore` gives each story the records that only its copy has.

**Tests.** `CopiedListsTest`.
