# A given-up PATCH undid a later embargo

**Found by** an independent tester.

**How it showed.** A PATCH of fields was on one disk when its node died. Its script set another time, and got 200. When the node returned, the first won in 6 of 15 stories. Where it ended the embargo, a release went out early.

**Cause.** Both edits named the same earlier value, so their random ids decided. Our earlier cure for a clearing that beat an extension had covered only one order.

**Fix.** A PATCH of fields takes a turn, like any other script's write, in a ledger of its own. So the earlier one has landed or been cancelled before the next is judged.

| Option | Why not |
| --- | --- |
| The later embargo wins between rivals | It is safe for the wire, but wrong for a desk, and for a shortening that follows a given-up extension. |
| Save a claim first, which later changes name | It orders them, but two PATCHes with one tag would still both get 200. |
| **Take a turn** | Chosen. |

**Cost.** A PATCH of fields saves an opening step and agrees a turn before its edit. It waits 3 s behind one whose node has died,
and shares [the stall of a write that crosses its cancellation](../wire-scripts-and-backups/a-crossed-cancellation-stops-scripts.md). Laptops and the page do not use it.
In one run each, twelve scripts that changed one story's fields for 8 s got 76 saves and six 503s. Before, they got 696 and none.

**Tests.** `ScriptFaultsTest.ofThreePatchesOfTheFields…` failed first. `FieldWriteTest` stages the dead node in memory, and the tester's script did on real nodes.
