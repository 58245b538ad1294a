# An evicted story was read twice in vain for each watcher

**Found by** the whole suite, when a change to relays redrew a simulated scene.

**How it showed.** With 18 watched stories that do not fit, `BigStoriesTest.storiesThatAreOnlyWatchedDoNotKeepEvictingEachOther` counted 103 reads of the disk in a minute, and allows 99.
It had passed only by its seed: ten seeds gave 91 to 110, with or without that change.

**Cause.** A laptop whose story has no room tries another node every few seconds. The node then forgot the wait, and with it the story's size. The next laptop had it read the story until the memory ran out, and scan it again to size it up.

**Fix.** A node keeps what it has learnt of up to 1,000 such stories. While there is still no room, the next request takes up the wait where the last one left it. The ten seeds give 22 to 38 reads.

**Test.** That same test, unchanged. No tester has attacked the fix.
