# A removal that was repeated after a restore stored nothing

A PUT with no tag now counts as a retry only if this cluster made the standing record. Its id shows that, since it is keyed by the cluster's secret.

**How it showed.** An independent tester found it. A backup lacked a grant and its removal. The manager put the list again, and the removed user's laptop then returned the grant, which stood.

**The cause.** The PUT matched the restored record, and so passed for its retry.

**The test.** `RestoredRestrictionTest.aSuccessorsSignOffsStayClosed…`.
