# A standby asked for every author's pledges

**Found by** the whole suite: `SlowProcessorsTest.twentyBacklogsDoNotHoldUpTheKeysOfAFewColleagues` waited 400 ms, where less is demanded.

**Cause.** To hide [a lossy rack](a-lossy-rack-delays-keys.md), a node that owed any standby an acknowledgement stopped waiting for third votes, for every author of the story. Beside backlogs every node is slow,
and laptops insist on their standbys. A pledge then takes longer than the vote that it replaces, since it needs another pass through the same queues and a witness.

**Options.** We ran that test's scene with 150 seeds, and the lossy rack's with 200.

| A node skips the wait for | Mean wait beside backlogs, ms | Seeds at 400 ms or more | The lossy rack |
| --- | --: | --: | --- |
| Nobody | 301 | 17 | One seed took 227 ms |
| Every author, while it owes any standby | 328 | 28 | One took 185 ms |
| The user whom it owes | 326 | 31 | Not run |
| That user, if its own detector suspects her node | 301 | 17 | One took 212 ms |
| **That user, if the detector or a colleague's late key does** | 309 | 22 | None took over 100 ms |

**A wrong guess.** With 30 seeds we blamed [keys that go ahead](../../decisions/keys-ahead-of-the-news.md), which had six failures against one, and nearly took them out. Without them, 150 seeds gave 334 ms all the same.

**What is left.** The test has one seed, and about one in ten misses its limit on every build that we tried, c6f06538 included (11 of 150). So any change of timing can fail it.
