# After sign-offs had crossed, the desk showed the wrong state

**How it showed.** In `CrossedSignOffsTest`. Two holds and two lifts crossed, and both lifts were
withdrawn, but the desk said "released". Also, older words that were out hid newer ones under
embargo on another branch. Editors then followed the older, and their update could be withdrawn at
once.

**Cause.** The state came from the sign-offs that nothing followed, and "released" beat "embargoed"
whatever their revisions.

**Fix.** The words that would replace all others decide. If they have not lifted every hold, the
item is held.

**Test.** `FeedTest.anItemWhoseLiftsAreAllWithdrawnIsHeld` and the one after it.

**Cost.** If a correction crosses both a hold and its release, an editor has to lift the hold again.
