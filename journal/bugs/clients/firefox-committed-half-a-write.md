# Firefox committed a write without the part that had failed

**Found by** a tester who tried to break [the fix for stopped tabs](a-stopped-tab-kept-others-from-storing.md), which caused it.
With the request for one batch made to fail, the page said "Offline, 3 edits on this laptop" of keys that were not stored. Plain
IndexedDB does the same when a 3 MB value meets a full quota. The editor's small batches did not, in eight tries with a full quota.

**Cause.** Once `commit` has been called, Firefox aborts only if the last request fails. That is the header's.

**Fix.** A write is committed only when all its requests have worked, and gives way to a prompt until then. Any transaction with a
failed request is reported as failed.

**Test.** `firefox.test.ts`, "a write of which one request fails".

**Cost.** A write needs its page once more, as it did before that fix. So a tab that freezes without warning has two instants to do so in.
