/// Brings one story's replica up to date from other nodes, and proves that it is (R11, R12).
///
/// The two jobs are apart. [PeerDownload] takes in saved edits. [CopyProof] says when this disk has
/// all that one source reported, under the [CopyRules], and [StorySync] says when enough proofs
/// make the home in sync.
///
/// Tested in the simulator by `CopyingHomeTest`, `OldDisksTest`, `InheritedQuarantineTest` and
/// `RefillWithBigStoriesTest`.
package org.quillhouse.sync.node.copying;
