# `cluster recover` went on without a former home that was switched off

**How it showed.** By reading, after [the former home became a source](recover-ignored-the-former-home.md).
An edit is saved on `b` and `c`. `d` takes the slot of `c`, which is switched off, and the disk of `b`
is lost before `d` has copied it. The command rebuilt the shard without the edit, and did not mention `c`.

**Cause.** The command required an answer from the three homes only, and a home that is being
recovered does not wait for a silent former home.

**Fix.** The command skips a shard whose former home does not answer, names that node, and exits
with 1. It does not wait for one that is retired, or whose successor is complete. `--without NODE`
gives up one that is gone for good. Retiring could not serve for that: `cluster retire` waits for
these very shards, and a node that is only *retiring* may still have the edit.

**Test.** `SilentFormerHomeTest`, on real processes. Without the fix, all 1,024 shards are rebuilt at
once. It checks the refusal and the option, and does not stage the lost edit.

**Cost.** Availability: such a shard answers 503 until the operator starts the node or gives it up.
A placement does not say whether its move was finished, so the command also asks for a former home
that handed everything over long ago, if its successor has lost its disk.

## It fell silent during the command

**How it showed.** By reading, and then staged. The check was the command's alone. If the former home fell
silent after the homes had been told to recover, they went on after a second, and a read lacked the saved edit.

**Fix.** The command names the former homes to each home, and that waits for them however long they are
silent. Only another command with `--without`, or retiring the node, ends the wait.

**Test.** `RecoverDuringMoveTest.aFormerHomeThatFallsSilentAfterTheHomesAreToldIsWaitedFor`.

**Cost.** Availability, as above. The body of `/api/cluster/recover` has changed.

The same mistake lost edits [after two moves](recover-forgot-the-home-before-last.md).
