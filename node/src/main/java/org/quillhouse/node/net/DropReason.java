package org.quillhouse.node.net;

/// Why the network layer closed a connection without consulting the core. These are the values of
/// the metric's label `reason`.
public enum DropReason {
  /// Not TLS, HTTP, a WebSocket or a node's greeting, as the port and the moment required.
  MALFORMED,
  TOO_LARGE,
  /// A handshake, request or frame that took too long to arrive.
  TOO_SLOW,
  /// It left too much unread.
  NOT_READING,
  /// The node has as many connections, or as many bytes for them, as it allows itself.
  CROWDED,
  /// It did not prove itself a node of this cluster.
  UNPROVEN
}
