# A gap in the commit journal stopped every start

**How it showed.** The independent check copied an old data folder over a newer one, without deleting that first. The node then crashed at each of 20 starts, in `Journal.replayRewrite`.

**Cause.** The store had the old log and the newest, and not the one between. Its count of writes shows such a hole, but the journal was replayed before that count was looked at.
A record that has only the changed bytes of a value was then applied to an older, shorter value.

**Fix.** A replay refuses a missing record, or one that does not fit. That counts as damage, so the store is set aside and refilled.

**Test.** `StoreConditionTest`.
