# An old list came back

Tries at one request now share the first 48 bits of their ids, and to replace one is to replace all.
A wholly shared id would have given one step two contents, since each node dates its own record.

**How it showed.** An independent tester found it. A tagged PUT of a list waited on a paused node, was repeated elsewhere, and the story was handed over. The first try then landed, and only admins could open the story. A grant with no tag that a proxy held up [could also undo a removal](a-held-up-grant-undid-a-removal.md).

**The cause.** Each try drew its own id, so the later list replaced only one of them.

**The test.** `AccessPolicyTest.aLateTryAtAList…`.
