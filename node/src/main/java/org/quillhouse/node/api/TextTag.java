package org.quillhouse.node.api;

import java.util.List;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;

/// The `ETag` of a story's text or headline: its hash, and how many writes scripts have made to it.
/// With the hash alone, a late copy of an old PUT would land once a script had put the old text
/// back.
public final class TextTag {
  private TextTag() {}

  /// @param fieldChanges all of the story's
  public static String of(String sha256, Section section, List<Edit.Field> fieldChanges) {
    long writes = fieldChanges.stream().filter(it -> PutField.isRecord(it, section)).count();
    return '"' + sha256 + "-" + writes + '"';
  }
}
