/// The commands that change a running cluster: `cluster add`, `retire` and `recover`.
///
/// They tell the nodes what is wanted and then only watch, so each can be interrupted and run
/// again.
///
/// Start at [RetireCommand]. Rules: R11, R13, R14 and R16. Tests: `ChangingClusterTest` and
/// `CopiedFolderTest`.
package org.quillhouse.cli.cluster;
