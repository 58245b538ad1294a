# A suggestion lost its thread at each key

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** After a reply, the writer's next keys made a rival suggestion. A reply that was begun while he typed said "Rejected by" him, and an empty reply box vanished with the keys that followed. The rival suggestions were seen in release 0.3.0. We reproduced the lost reply, on the code that followed it.

**Cause.** Each key withdrew the suggestion and started another.

**Fix.** [A suggestion is one thread](../../decisions/a-suggestion-has-wordings.md), whatever its wording. A card whose reply box has the caret is not taken away.

**Test.** `suggestion-rules.test.ts`, "a reply that is begun while he types".
