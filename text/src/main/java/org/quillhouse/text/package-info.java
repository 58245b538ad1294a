/// The sequence CRDT. Replicas that have the same edits have the same text (R1 to R3).
///
/// Start at [Replica], which a laptop edits. A node keeps only a `History`, and reads text through
/// a [TextSnapshot]. [Checksum] compares replicas (R5), and [HoldBack] keeps edits that came early
/// (R7). [TableCrossings] finds tables that may have merged wrongly. The module uses only the JDK,
/// and starts no threads.
///
/// Tests: `ReplicaTest`, `ConvergenceTest` (against a naive model) and `NoInterleavingTest`.
package org.quillhouse.text;
