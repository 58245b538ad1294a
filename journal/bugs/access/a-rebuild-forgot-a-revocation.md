# A rebuild forgot a revocation

**How it showed.** One node of three was down while a user was revoked. The other two then lost their disks. After `cluster recover` the revoked token worked again. The command only advised repeating revocations.

**Cause.** A revocation is on two homes of every shard. If every shard loses two disks, all its holders can be gone.

**Fix.** If no shard has two good homes that answer, the command first voids every token of staff. Customers' tokens stay, since they must go on hearing of kills, so a lost revocation of a customer must still be repeated.

| Option | Why not |
| --- | --- |
| Let the survivor prove that it missed nothing | It cannot tell dead peers from a cut. |
| Keep revocations in the operator's folder, and repeat them | Misses those made over HTTP, or from a copy of the folder. |
| Suspend old tokens until `confirm` | `confirm --yes` would then let the user back in. |
| **Void them, with `--keep-tokens` for an operator who knows better** | Chosen. |

**Cost.** With three nodes, every rebuild is of every shard. People must then sign in again, and scripts need new tokens. Laptops keep their edits meanwhile.

**Test.** `LostRevocationTest` got 200 before the fix. Tests of other things that go on with their old tokens now pass `--keep-tokens`.
