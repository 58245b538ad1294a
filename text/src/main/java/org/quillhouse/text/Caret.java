package org.quillhouse.text;

import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Id;

/// A place in the text that others' edits do not move. It sticks to the character on its `left`,
/// even once that is deleted, or with none to the start.
public record Caret(@Nullable Id left) {
  public static final Caret START = new Caret(null);
}
