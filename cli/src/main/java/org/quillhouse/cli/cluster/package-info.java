/// The commands that change a running cluster: `cluster add`, `retire` and `recover`.
///
/// They tell the nodes what is wanted and then only watch, so each can be interrupted and run
/// again.
package org.quillhouse.cli.cluster;
