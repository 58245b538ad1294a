# One reader emptied the audit

Users now share the room for unsaved lines as a quota, and the lightest are written first. Beyond their share, a user's read waits until its line is saved.

**How it showed.** An independent tester found it. One laptop opened 21,000 unused ids. Of another user's next 20 reads, 19 never reached the audit.

**The cause.** All users had one queue, which dropped what did not fit. Leaving unused ids out would not do: a laptop that opens one sees whatever is typed there later.

**The test.** `UnsavedAuditTest.aCrawlerLeavesRoom…`.
