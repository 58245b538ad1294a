# After a cut, dead connections stopped their laptops' downloads

**How it showed.** 200 laptops were cut off from their node for 30 s while it streamed to them. They
reconnected within a second of the heal, and 190 were then sent nothing for over 20 s.

**Cause.** Their dead connections filled `queued_bytes`, which stops downloads. Stalled readers were
dropped only above 128 MB, and the quota stopped the streams just below that.

**Fix.** A reader that has taken nothing for 2 s is dropped from three quarters of the quota.

**Test.** `PortLimitsTest.deadConnectionsAreDroppedBeforeTheyStopOthersDownloads`.

**Cost.** While that much is queued, a reader on a slow line may be dropped too, and reconnects.
