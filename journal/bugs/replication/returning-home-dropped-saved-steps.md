# A home that took its slot back dropped saved steps

A home that is copying now takes unsaved steps, quarantines and evidence only from *intact* sources,
which have all that their slot has voted for. [One rule](../../decisions/disputes.md#one-rule-for-a-home-that-is-copying)
replaces three different tests of which source to trust.

**How it showed.** Three votes saved X, and the homes restarted, so their logs did not say so. C's
slot went to D, which fell silent, and back to C. A forger offered Y to D, which forwarded it. C
dropped X, got in sync and objected, and A dropped X too. No disk was lost.

**The cause.** C took D's lacking X as evidence that X never had three votes. But D had never copied
the story. A new node that took the slot from D made the same mistake, which we found while fixing
this.

**The fix.** `Equivocations.isIntact`. Of a source that has only its own votes, a home takes just
the saved steps and the pledges. Its plain votes were provisional, and saved nothing.

**The tests.** `CopyingHomeTest.aNewcomerThatWasGivenUpIsNoEvidenceFor...` (two), and
`model forger move move_back trust_own_votes`.

**The cost.** A home that is copying refuses another home's forwarded edits until it has that home's
report on the story. They are offered again within 100 ms. Not measured.
