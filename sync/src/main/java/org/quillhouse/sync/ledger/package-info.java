/// Agreement among the nodes on a list of strings, for the few decisions that cannot be merged:
/// what goes on the wire, and whose turn a script's write has. It is built on an internal story's
/// saved statements, so it is stored, repaired, moved and backed up like any story.
///
/// Start at [LedgerAppend], which has the rules. A [Ledger] is what one read shows.
///
/// Tests: `LedgerTest`, and `SimLedgerClient` in the simulator.
package org.quillhouse.sync.ledger;
