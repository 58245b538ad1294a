# A home dropped steps for a held edit, and left its subscriptions open

A story now reopens its subscriptions whenever it has set steps aside, also in the middle of
`HostedStory.settle`. Before, it did so only for steps that were set aside before that began.

**How it showed.** A reviewer suspected it from reading. A home that is copying holds one source's
edit, and takes another content for the same id from its other source. When the held edit is woken,
the home drops that content, and no subscription is told. A laptop whose offer had been compared
with the dropped steps could then be acknowledged for other words. We staged the missing `Reopen`,
and not that acknowledgement.

**The cause.** `settle` looked for dropped steps before its loop, and cleared the flag after it.

**The fix.** It looks again after each author's held edits are woken.

**The test.** `HeldDisputeTest`.

**The cost.** None.
