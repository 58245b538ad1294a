package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// All that the record says of one story, gathered for [StoryCheck].
final class StoryHistory {
  /// Text that reached a watching laptop from elsewhere.
  record Arrival(Sitting laptop, long atMicros, String text) {}

  /// A field was set.
  ///
  /// @param was the value that its laptop had, or "" if it had none or did not live to say
  record FieldChange(Edit edit, String name, String value, String was) {}

  /// A story's saved fields, as a node gave them.
  record FieldsRead(long askedMicros, long answeredMicros, JsonNode fields) {}

  final String id;
  final List<Edit> edits = new ArrayList<>();
  final List<View> views = new ArrayList<>();
  final List<Arrival> arrivals = new ArrayList<>();
  final List<Entry.Disks> disks = new ArrayList<>();
  final List<Entry.Forged> forgeries = new ArrayList<>();
  final List<FieldChange> fieldChanges = new ArrayList<>();
  final List<FieldsRead> fieldsRead = new ArrayList<>();
  @Nullable String lastText;

  StoryHistory(String id) {
    this.id = id;
  }
}
