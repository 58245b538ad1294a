# The audit lacked comments

A comment now makes a `change` at its own time. Any other user with steps in the story gets one too.

**How it showed.** An independent tester found it. A reporter's saved comment on a restricted story left no line.

**The cause.** The audit passed over steps with no stamp, and annotations have none.

**The test.** `AuditTest.aCommentIsAChange…`.
