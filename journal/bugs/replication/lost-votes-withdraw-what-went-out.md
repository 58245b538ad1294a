# After `cluster recover`, an item that went out could be called withdrawn

The repair of the wire now flags each sign-off that may have gone out on votes that are lost. If such a one is stopped, no more
customers get it, and the editor reads "Not withdrawn in time: clients may have this version".

**How it showed.** A tester of [the repair](a-recovery-undid-a-kill.md) sent an update that ended an embargo early. A customer got it
while one home was down, and the other two then lost their disks. After the command, and before the next poll, an editor killed the
release that it followed. The story listed the update as `withdrawn`, which says that no customer has had it.

**Cause.** Only the votes say that it went out, and they were on those two disks alone.

**Fix.** The disks are the same as if no customer had asked, so we first thought that no fix existed: calling it out would send
killed words in that case. But whether to send it and what to tell the editor are two questions. The ballot still decides the first.
For the second, `FeedRepair` flags each sign-off that is not out, is no longer under its own embargo, and whose votes do not rule out
that it went. That includes votes of two ballots that have been mixed, since [a disk came back](a-given-up-disk-brings-half-a-kill.md).
A flagged sign-off is never called `withdrawn`. One that nobody stops goes out as before.

**Tests.** `AfterRecoverTest.anItemThatWentOutIsNotWithdrawnOnceItsVotesAreLost`, and in `FeedTest`
`whatMayHaveGoneOutOnVotesThatWereLost…` and the two after it.

**Cost.** An editor can be warned of words that no customer got. `tooLate` no longer always means that every customer gets them.
The repair reads each story that has had an embargo once more. An earlier build ignores the flag.

**Not covered.** If the lost disks had the only copies of a kill, the words that it had withdrawn go out, as the guide warns.
A restored backup [had the same bug](../wire-scripts-and-backups/a-restore-lost-the-votes.md).
