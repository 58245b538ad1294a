# A browser took minutes over a crowd's backlogs

**How it showed.** A developer found it by [putting Chromium among the laptops of `bench reconnect`](../../runs/crowds-and-a-laptop-of-its-own.md#the-same-in-a-browser).
Fifty reporters returned with 40,000 edits each. The page was still placing them after 90 s, where five are promised.

**Cause.** The page placed each edit by itself, worked out its position, and updated the editor after at most 5 ms of that. It then encoded each edit again for its storage.

**Fix.** [A worker merges them](../../decisions/merging-in-a-worker.md). Before that we built [a bulk merge](../../decisions/bulk-merging-in-a-browser.md), which took about 18 s. We undid it, since it could save a wrong figure.

**Tests.** `backlog.test.ts`, "a crowd's backlogs", was expected to fail, and now passes. `bulk-merge.test.ts` has the rest.
