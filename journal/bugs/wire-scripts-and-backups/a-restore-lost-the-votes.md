# After a restore, a refused sign-off went out, and one that had gone out was called withdrawn

`restore` now makes up for the votes that its backup lacks. It flags each sign-off that may have gone out since, and cancels each that was
refused and is not in its story.

**How it showed.** By reading, while [two](../replication/lost-votes-withdraw-what-went-out.md) other [bugs](a-retried-kill-got-503-for-good.md)
were fixed, and then in a test that restores a staged backup onto real nodes.

- An update that ended an embargo early went out after the backup. On the restored desk a kill crossed it before the first poll, and it was
  listed as `withdrawn`, which says that no customer has had it.
- A node was paused in a sign-off, and a retry got 422. The node then filed the sign-off in the feed log, where the votes kept it back.
  The backup had copied the story before those votes, and the feed log after the entry. The restored desk sent it to customers.

**Cause.** Only the votes say either, and they are among a story's sign-offs, which a backup copies first.

**Fix.** `LostVotes` adds statements to the stories as they are restored. The flags are those of the repair after `cluster recover`, also for
sign-offs that only the feed log has. For the refusal, the backup has evidence. A retry saves its refusal before it searches the feed log,
and gets 422 only if it finds nothing there. Attempts are copied after the feed log, so a backup that has such an entry has its refusal too.
Older backups have that evidence as well, and no format changes.

**Not taken.** The restored nodes could run the whole repair. That would close the wire until two homes of every shard were up.

**Test.** `LostVotesTest.aRestoredDeskSendsNothingThatWasRefusedAndWithdrawsNothingThatWentOut`.

**Cost.** `restore` reads its file three times and not twice, and decodes every sign-off. A backup of 310,000 sign-offs and nothing else
took 25 s and not 11 s, in one run each on a busy machine, with a heap of 192 MB. An editor can be warned of words that no
customer got. A sign-off that got 200 during the backup, after one of its attempts had failed a check, is now gone, as any from that time may be.

**Limits.** What is still under embargo when `restore` runs is not flagged, so the old desk must not serve customers after that.

## Still open: two lost disks

On three nodes, A is paused, and B and C cancel the sign-off and answer 422. A resumes and files the entry, and B and C lose their disks before A
has their votes. The repair then sends the entry.

No repair can tell. A's disk is the same if A had filed the entry and been cut off, and B and C had finished the sign-off and answered 200. Then it may be
a kill that customers need, and [the repair exists to bring that back](../replication/a-recovery-undid-a-kill.md). Another copy of the refusal would not help,
since only B and C could save anything. `LostVotesTest.aRefusedSignOffStaysOffTheWireThoughTwoDisksAreLost` is expected to fail.

**Found by** reading the code. A developer then staged it.
