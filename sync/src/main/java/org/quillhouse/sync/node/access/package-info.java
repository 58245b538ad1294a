/// Who may do what, on sockets, over HTTP and in search alike.
///
/// Start at [AccessPolicy]. Tests: `AccessPolicyTest` and `ArchiveTest`.
package org.quillhouse.sync.node.access;
