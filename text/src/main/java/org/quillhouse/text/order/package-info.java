/// Where each character stands in the text: a variant of the Fugue algorithm (R1, R2).
///
/// Start at [TextOrder], which places one edit at a time in the B+ tree [PieceTree]. [TreeRanking],
/// or in less memory [TreeWalk], puts a whole history in order at once, and must give the same
/// result.
///
/// Tests: `ConvergenceTest`, `NoInterleavingTest`, `OrderCasesTest` and `PendingRunsTest`.
package org.quillhouse.text.order;
