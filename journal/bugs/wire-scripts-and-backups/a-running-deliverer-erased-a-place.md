# A running deliverer erased a lost customer's place

**Found by** an independent tester, with nine real nodes.

**How it showed.** `cluster recover` lost two push customers' records. The first was set again, an item was killed, and 100 others went out. The second was then set again, and was never pushed the kill.

**Cause.** The deliverer dropped the second's pusher. It saved only the places that it had read when its turn began, and those of running pushers.

**Fix.** It keeps each dropped pusher's last place, with what that was owed. It saves them with the others, and a new pusher begins there.

**Test.** `DamagedBackupTest.aDelivererThatStaysUpKeepsTheirPlaces`.
