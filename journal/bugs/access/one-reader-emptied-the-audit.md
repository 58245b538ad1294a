# One reader emptied the audit

Users now share the room for unsaved lines as a quota, and the lightest are written first. Beyond their share, a user's read waits until its line is saved.

**How it showed.** An independent tester found it. One laptop opened 21,000 unused ids. Of another user's next 20 reads, 19 never reached the audit.

**The cause.** All users had one queue, which dropped what did not fit.
With the quota alone, the crawler took four minutes and made thousands of audits of nothing. So an unused id's open is now recorded only if an edit comes while it is open.

**The test.** `UnsavedAuditTest.aCrawlerLeavesRoom…` and `AuditTest.openingAnUnusedId…`.
