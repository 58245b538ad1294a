# Nodes and pages read an embargo differently

Two independent testers set `2099-06-01t06:00:00z`, which RFC 3339 allows. Nodes took it for a time and browsers did not, so they showed different embargoes for good.

**Cause.** There were four parsers. Java's also took leap seconds, `24:00:00` and years past 9999, and compared nanoseconds.

**Fix.** `EmbargoTime` and `embargo-time.ts` are the only parsers. Both read all that 0.2.0's nodes read, to the millisecond.
PATCH and both clients refuse a new value that no sign-off could carry.

**Tests.** `EmbargoesTest` and `embargo.test.ts` share `embargo-times.tsv`.
