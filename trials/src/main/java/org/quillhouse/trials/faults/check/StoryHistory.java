package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// All that the record says of one story, gathered for [StoryCheck].
final class StoryHistory {
  /// Text that reached a watching laptop from elsewhere.
  record Arrival(Sitting laptop, long atMicros, String text) {}

  final String id;
  final List<Edit> edits = new ArrayList<>();
  final List<View> views = new ArrayList<>();
  final List<Arrival> arrivals = new ArrayList<>();
  final List<Entry.Disks> disks = new ArrayList<>();
  @Nullable String lastText;

  StoryHistory(String id) {
    this.id = id;
  }
}
