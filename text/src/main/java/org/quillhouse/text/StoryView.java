package org.quillhouse.text;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// What it takes to work out a new author's edits to a story, without applying them.
public interface StoryView {
  History history();

  int length(Section section);

  /// The length that [#text] would have, found without making it. O(section).
  long utf16Length(Section section);

  String text(Section section);

  /// The identities of the characters from `from` up to `to`, in the order of the text.
  List<IdRange> idsBetween(Section section, int from, int to);

  /// The edit that would type `text` at `at`, as `first`'s author. It is not applied.
  Edit.Insert draftInsert(
      Id first, @Nullable CausalStamp stamp, Section section, int at, String text);
}
