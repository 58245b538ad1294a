/// What `init` writes and a node reads before it starts: its configuration, keys and certificates.
///
/// Start at [ClusterFolder] for the files, and [NodeConfig] for the settings. Tests: `CommandsTest`
/// and `TlsTest`.
package org.quillhouse.node.config;
