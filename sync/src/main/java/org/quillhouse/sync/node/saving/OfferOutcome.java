package org.quillhouse.sync.node.saving;

/// What became of one offered transaction.
enum OfferOutcome {
  /// Applied, held, or here already.
  TAKEN,
  NOT_NOW,
  REFUSED
}
