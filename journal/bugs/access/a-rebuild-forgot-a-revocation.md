# A rebuild forgot a revocation

**How it showed.** One node of three was down while a user was revoked. The other two then lost their disks. After `cluster recover` the revoked token worked again. The command only advised repeating revocations.

**Cause.** A revocation is on two homes of every shard. If every shard loses two disks, all its holders can be gone.

**Fix.** If no shard has two good homes that answer, the command first voids every token, as a restore does.

The first fix spared customers' tokens, so that they would go on hearing of kills. That left the bug open for them: a revoked customer got every story again once the wire was confirmed.

| Option | Why not |
| --- | --- |
| Let the survivor prove that it missed nothing | It cannot tell dead peers from a cut. |
| Keep revocations in the operator's folder, and repeat them | Misses those made over HTTP, or from a copy of the folder. |
| Suspend old tokens until `confirm` | `confirm --yes` would then let the user back in. |
| Let customers' old tokens get only holds and kills, for good | A paying customer would get 200 and no words, which is easier to miss than a 401. A revoked one would get each kill's headline and reason. |
| Void customers' tokens only at `confirm` | A revoked customer gets the kills until then, and the rule has a second case. |
| **Void them, with `--keep-tokens` for an operator who knows better** | Chosen. |

**Cost.** With three nodes, every rebuild is of every shard. People must then sign in again, and scripts and polling customers need new tokens. Such a customer hears of no kill until it has one, so the command says to do that first. Its cursor stays good, and pushes need no token. Laptops keep their edits meanwhile.

**Test.** `LostRevocationTest` got 200 for the editor before the first fix, and for the customer before the second. Tests of other things that go on with their old tokens now pass `--keep-tokens`.
