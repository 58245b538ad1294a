# An old list came back

Giving anybody more access now needs `If-Match`. Tries at one request share the first 48 bits of their ids, and to replace one is to replace all.
A wholly shared id would have given one step two contents, since each node dates its own record. A removal with no tag is still taken, so a held-up one can undo a later grant.

**How it showed.** An independent tester found it. A tagged PUT of a list waited on a paused node, was repeated elsewhere, and the story was handed over. The first try then landed, and only admins could open the story. A grant with no tag that a proxy held up could also undo a removal.

**The cause.** Each try drew its own id, so the later list replaced only one of them. And nothing orders a request that names no list.

**The test.** `AccessPolicyTest.aLateTryAtAList…` and `RestrictedStoryTest.aGrantWithNoTag…`.
