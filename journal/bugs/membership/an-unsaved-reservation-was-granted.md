# A retirement's reservation was granted although it could not be saved

**How it showed.** A tester of [the fix for restarts](two-retirements-across-a-cut.md) kept a real node from writing
`reserved-roster.json`. It reserved the retirement of one node, restarted, and reserved that of the rack's other node.

**Cause.** A failed write was only a warning, as it is for the roster, of which other nodes have copies.

**Fix.** The node refuses a reservation that it cannot save.

**Test.** `RetirementsAcrossACutTest.aReservationThatCannotBeSavedIsNotGranted`.

**Cost.** While a node answers and cannot write that file, `cluster retire` waits, even to retire that node. The node's log
names the file. Stop the node, and the command goes on.
