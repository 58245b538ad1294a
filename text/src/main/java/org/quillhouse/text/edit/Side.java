package org.quillhouse.text.edit;

/// Whether a character comes before or after its parent.
public enum Side {
  LEFT,
  RIGHT
}
