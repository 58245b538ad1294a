package org.quillhouse.text;

/// Whether a character comes before or after its parent.
public enum Side {
  LEFT,
  RIGHT
}
