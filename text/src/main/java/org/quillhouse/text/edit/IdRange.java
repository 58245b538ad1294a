package org.quillhouse.text.edit;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

/// The steps that `author` numbered from `from` up to, but excluding, `to`.
public record IdRange(Author author, int from, int to) {
  public IdRange {
    checkArgument(0 <= from && from < to && to <= Id.MAX_STEPS, "an id range is empty or too far");
  }

  public int length() {
    return to - from;
  }
}
