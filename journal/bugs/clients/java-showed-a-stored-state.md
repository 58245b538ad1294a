# The Java client showed a story's state as it is stored

An independent tester found it. The reply to `field` for `state` had `"was":"draft NONCE:18:bo"`.

## The cause

`Story.fields` gave the latest value of the field. But a state comes from all hand-ins and spikes, so a spiked story could also show as `ready`.

## The fix

It gives `draft`, `ready` or `spiked`, by the reader that the nodes use. Setting a spiked story's state, which was saved and changed nothing, is refused.

## The test

`LaptopPoolTest.aDraftTakesBackTheHandInOfAnEarlierRun`, which had allowed the stored value, and `aSpikedStoryReadsAsSpiked…`.
