package org.quillhouse.node.signoff.item;

/// Whether customers get a sign-off. It only ever moves down this list, so entries that a returned
/// disk brings can be taken in any order.
public enum Fate {
  /// Words that go out when their embargo ends, unless something follows them first.
  WAITING,

  /// No customer has had it, or ever will.
  KEPT_IN,

  /// Some customers may have had it before a loss of disks, and no more will.
  IN_DOUBT,

  /// Every customer gets it.
  OUT
}
