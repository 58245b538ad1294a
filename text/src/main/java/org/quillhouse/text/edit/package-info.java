/// The immutable values that the CRDT is made of: edits, their authors and their ids.
///
/// Start at [Edit]. [Prerequisites] decides whether an edit may be applied, and [Transactions] does
/// the same for several edits that make one action (R3).
///
/// Tests: `HistoryTest`, `TransactionsTest` and `SectionTest`.
package org.quillhouse.text.edit;
