# A home waited for a dead former home, and `--without` could not end that

**How it showed.** A tester of [the last fix](recover-went-on-without-a-former-home.md) emptied two homes on real nodes, and
cut one of them off from the former home. `cluster recover` rebuilt the other, and hung. The former home then died.
`cluster recover --without` said that no shard had lost two disks, and the shards stayed at two copies.

**Cause.** A home that is being recovered waited for the former homes even when both other homes were complete. The
command passes over such a shard, so only a restart of that home, or retiring the dead node, ended the wait.

**Fix.** It does not wait for a silent one once it has caught up with two complete homes. After a restart it would not either.

**Test.** `RecoverDuringMoveTest.aFormerHomeThatDiesOnceOneHomeIsRebuiltHoldsUpNoOther`.

**Cost.** None.
