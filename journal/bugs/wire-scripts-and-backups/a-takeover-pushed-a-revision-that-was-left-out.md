# After a takeover, a revision that had been left out was pushed

**Found by** the [independent check](../../runs/promise-checks.md#seed-4101-at-fbd07aaa).

**How it showed.** A customer got revision 2, and 13 s later revisions 1 and 2.

**Cause.** The feed lists a revision while an earlier one is delayed in another lane. The deliverer remembered to leave the earlier one out, and its successor did not.
That this run had such a feed is inferred.

**Fix.** The node [puts the earlier revisions before it](../../decisions/delivery.md#revisions-in-order). [Permits](../../decisions/push-permits.md) came later.

**Test.** `FeedLanesTest.aRevisionThatOvertakesADelayedOne…` and `DeliveryTest.aDelivererPushesARevisionThat…`.
