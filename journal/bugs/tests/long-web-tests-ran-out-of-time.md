# Long web tests ran out of time on full processors

**Found by** a run of the whole suite, at a load average of about 300.

**How it showed.** One test of `differential.test.ts` took 85 s, and the other was stopped at the runner's 90 s.

**Cause.** Each made thousands of round trips to Java, for 150 cases. Neither is about speed.

**Fix.** Each is now five tests of 30, with the same cases and the same limit. We first raised the limit, and took that back.

With three runs at once on eight of those cores, the tests of `restore.test.ts` and "no node tells a removed user…" ran out of time too. They are unchanged.
