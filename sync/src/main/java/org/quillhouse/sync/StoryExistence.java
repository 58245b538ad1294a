package org.quillhouse.sync;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// Whether a story with saved edits is there for its readers. A script's write saves a step in the
/// [PutField] before its text, and may never get further. Such steps alone make no story, or a
/// reader would be given an empty text that nobody sent.
public final class StoryExistence {
  // As release 0.1.0 stored them, after the name of a section if that is not the body.
  private static final Pattern CHANGE = Pattern.compile("(?:[a-z]+ )?change ");
  private static final Pattern ARRIVAL = Pattern.compile("(?:[a-z]+ )?arrived ");

  private StoryExistence() {}

  /// O(authors), unless the story has nothing but fields and access records.
  public static boolean exists(TextSnapshot story) {
    // An id can be restricted before anybody writes.
    if (!story.hasOnlyFieldsBut(it -> it.user().equals(Names.ACCESS_USER))) {
      return true;
    }
    List<Edit.Field> fields = story.fieldChanges();
    return fields.stream().anyMatch(StoryExistence::makesAStory) || hasEmptyPut(fields);
  }

  /// A note on an embargo is saved ahead of the transaction that sets it.
  private static boolean makesAStory(Edit.Field change) {
    return PutField.isStep(change)
        ? PutField.isRecord(change)
        : !change.author().user().equals(Embargoes.NOTE_USER);
  }

  /// Release 0.1.0 stored a put of the empty text as an arrival that does not follow a change.
  private static boolean hasEmptyPut(List<Edit.Field> fields) {
    Set<Id> afterChanges = new HashSet<>();
    fields.stream()
        .filter(it -> CHANGE.matcher(it.value()).lookingAt())
        .forEach(it -> afterChanges.add(new Id(it.author(), it.end())));
    return fields.stream()
        .filter(it -> ARRIVAL.matcher(it.value()).lookingAt())
        .anyMatch(it -> !afterChanges.contains(new Id(it.author(), it.number())));
  }
}
