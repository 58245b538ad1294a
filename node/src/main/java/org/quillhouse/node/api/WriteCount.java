package org.quillhouse.node.api;

import java.util.List;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;

/// How many writes scripts have made to a text, or to a story's fields. A tag has it. With a hash
/// alone, a late copy of an old PUT would land once a script had put the old text back.
///
/// @param recorded those that have a record in the story
/// @param unchanged those since the last record, which changed nothing and are only in a ledger
public record WriteCount(int recorded, int unchanged) {
  /// Gives the count of a text whose story has just been read. It may block.
  public interface Source {
    WriteCount countOf(String story, Section section, List<Edit.Field> fieldChanges)
        throws InterruptedException;
  }

  /// Asks no other node, and so may give a tag that is void.
  public static WriteCount inStoryAlone(Section section, List<Edit.Field> fieldChanges) {
    String part = section.fieldName();
    return new WriteCount(
        (int) fieldChanges.stream().filter(it -> PutField.isRecord(it, part)).count(), 0);
  }

  public WriteCount afterRecord() {
    return new WriteCount(recorded + 1, 0);
  }

  public WriteCount afterUnchanged() {
    return new WriteCount(recorded, unchanged + 1);
  }

  /// The `ETag` of what has this hash.
  public String tag(String sha256) {
    return '"' + sha256 + "-" + recorded + (unchanged == 0 ? "" : "." + unchanged) + '"';
  }
}
