package org.quillhouse.trials.faults.history;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// All that the record says of one story, gathered for `StoryCheck`.
public final class StoryHistory {
  /// Text that reached a watching laptop from elsewhere.
  public record Arrival(LaptopLife laptop, long atMicros, String text) {}

  /// A field was set.
  ///
  /// @param was the value that its laptop had, or "" if it had none or was killed before it replied
  public record FieldChange(RecordedEdit edit, String name, String value, String was) {}

  /// A story's saved fields, as a node gave them.
  public record FieldsRead(long askedMicros, long answeredMicros, JsonNode fields) {}

  public final String id;
  public final List<RecordedEdit> edits = new ArrayList<>();
  public final List<ObservedText> views = new ArrayList<>();
  public final List<Arrival> arrivals = new ArrayList<>();
  public final List<HistoryEntry.Disks> disks = new ArrayList<>();
  public final List<HistoryEntry.Forged> equivocations = new ArrayList<>();
  public final List<FieldChange> fieldChanges = new ArrayList<>();
  public final List<FieldsRead> fieldsRead = new ArrayList<>();
  public @Nullable String lastText;

  public StoryHistory(String id) {
    this.id = id;
  }
}
