/// The two quorums of a story. [WriteQuorum] decides when an edit is saved (R5), and [ReadQuorum]
/// when a read may be answered (R10). They only count what they are told, and send nothing. Start
/// at [WriteQuorum].
///
/// Tested by `WriteQuorumTest`, `ReadQuorumTest` and `CatchUpTargetsTest`.
package org.quillhouse.sync.node.quorum;
