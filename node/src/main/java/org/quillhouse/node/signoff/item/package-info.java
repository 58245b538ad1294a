/// What a story's ledger says about its items on the wire, and what may be added to it. Nothing
/// here does I/O.
///
/// Start at [WireRules], which makes each [WireEntry]. [SignOffs] is what the entries add up to.
/// [EarlierSignOffs] reads those that were stored before there were ledgers.
package org.quillhouse.node.signoff.item;
