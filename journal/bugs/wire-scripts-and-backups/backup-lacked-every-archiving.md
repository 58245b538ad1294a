# A backup exited with 0 and lacked every archiving

**How it showed.** The nodes were paused as `backup` began. It waited and succeeded. In the restored
cluster a reader got the archived story, and its successor had lost its wire items.

**Cause.** The list was asked for once, before the wait, and silence counted as "none".

**Fix.** `backup` waits for answers from two racks, and `archive` fails without them. After the
copy, when two homes of every shard are known to have caught up, `backup` asks again, and fails if
it had missed one.

**Test.** `BackupRunTest`: `silenceIsNotTakenToMeanThatNothingIsArchived` and the next.

**Cost.** One more request to each node.
