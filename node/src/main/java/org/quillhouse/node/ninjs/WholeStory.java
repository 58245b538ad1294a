package org.quillhouse.node.ninjs;

import java.util.Optional;
import java.util.SortedMap;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.text.format.FormattedText;

/// All of a story that is exported and imported. That leaves out its history, its comments and its
/// sign-offs.
///
/// @param fields by the names that laptops use, with the headline and the note. None is empty.
/// @param access its list, if it has one
public record WholeStory(
    FormattedText body,
    SortedMap<String, String> fields,
    StoryState state,
    Optional<AccessList> access) {
  /// A member of JSON and its objects.
  private static final int BYTES_A_FIELD = 400;

  /// About the memory that the fields take, also as a tree of JSON.
  public long fieldsBytes() {
    return fields.values().stream().mapToLong(it -> BYTES_A_FIELD + 2L * it.length()).sum();
  }
}
