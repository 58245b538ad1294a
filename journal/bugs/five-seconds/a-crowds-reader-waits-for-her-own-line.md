# In a crowded story, a reader whose own line fails sees keys late (open)

**Found by** a developer, in the simulator.

**How it showed.** She alone lost her node, and saw no keys until she left it after 2.8 s.

**Cause.** Only a packet for each key can tell a reader that her own line has failed. A standby [sends at most 250 such reminders a second](../../decisions/failover-on-real-processes.md).

**Fix.** The reminders cure it in a small story. There is none for a crowd.

**Test.** `StandInTest.aReaderInACrowdedStoryWhoAloneLosesHerNodeSeesKeysWithoutABreak` is expected to fail.
