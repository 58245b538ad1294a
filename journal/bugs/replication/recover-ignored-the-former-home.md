# `cluster recover` ignored the former home, and saved a second content

**How it showed.** The simulator found it once power cuts counted as reboots. Homes `b` and `c` had
saved a forger's steps, and `a` had a rival. `d` took the slot of `c`, and then `b` was lost and `d`
rebooted. The operator rebuilt the shard while `c` was alive, with the saved steps pledged on its
disk. The three homes then saved the rival under the same ids.

**Cause.** A home that was being recovered caught up with the other two homes only. It got the
former home's steps by the handover, which it did not wait for, and never got its pledges.

**Fix.** Such a home also catches up with the home that was last replaced, and takes over its pledges,
unless that is silent or the newest home is complete.

**Test.** `RecoverDuringMoveTest.aRebuiltShardKeepsTheSavedContentAgainstARival`.

**Cost.** One more source for a recovery, and a second's wait if it is silent. Not measured. After two
lost disks, a stale pledge of the former home can double a clone's words. We prefer that to losing
saved ones. A former home that is switched off is
[waited for by the command](recover-went-on-without-a-former-home.md).
