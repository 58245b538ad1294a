package org.quillhouse.sync.laptop.connection;

/// What a laptop is doing about its connections. [Failover] works the state out afresh from the
/// evidence at each review, so any answer from the current node can undo an alarm.
///
/// ```text
/// STOPPED ──> DIALLING ──> CALM <──> OVERDUE ──> COVERED ──> LEAVING ──> CALM, on the standby
///                           │           └──────────────────────^  └────> DIALLING
///                           └<──> STEERING ──> CALM, on the node that was advised
/// ```
///
/// A connection that ends skips to `COVERED` or `LEAVING`, or to `DIALLING` if there is no standby.
/// Going offline, or a token that is turned down, leads from anywhere to `STOPPED`.
enum FailoverState {
  /// No connection is wanted.
  STOPPED,

  /// No node has welcomed the laptop. It dials at least once a second.
  DIALLING,

  /// The current node answers in time. A standby is dialled only in the laptop's turn.
  CALM,

  /// The same, while a better node has yet to answer: one that the current node recommends, or one
  /// that has part of an upload.
  STEERING,

  /// The current node is a whole timeout late. It is pinged, and a standby is dialled at once if
  /// there is no good one, unless the last was lost just now.
  OVERDUE,

  /// The current node has failed, and the standby stands in for it. The laptop waits for its turn,
  /// so that a rack's laptops do not all open their stories at once.
  COVERED,

  /// The current node has failed. The laptop moves as soon as a standby answers.
  LEAVING;

  boolean isTroubled() {
    return this == OVERDUE || hasFailed();
  }

  boolean hasFailed() {
    return this == COVERED || this == LEAVING;
  }
}
