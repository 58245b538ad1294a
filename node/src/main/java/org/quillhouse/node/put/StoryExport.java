package org.quillhouse.node.put;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.quillhouse.node.ninjs.WholeStory;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.SourceFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.History;

/// Reads a saved story as the [WholeStory] from which a [StoryImport] would make it again.
final class StoryExport {
  private StoryExport() {}

  /// O(story).
  ///
  /// @param text that of `history`
  static WholeStory of(String id, History history, TextSnapshot text, StoryAccess access) {
    SortedMap<String, String> fields = Embargoes.fieldsOf(text);
    FormattedText body = FormattedText.of(text);
    TextSnapshot beside = text.reserving(body.sizeBytes());
    // A snapshot's fields have only the start of a very long one.
    for (Section section : List.of(Section.HEADLINE, Section.NOTE)) {
      String whole = beside.text(section);
      fields.put(section.fieldName(), whole);
      beside = beside.reserving(2L * whole.length());
    }
    fields.values().removeIf(String::isEmpty);
    fields.putIfAbsent(SourceFields.URI, "urn:quillhouse:" + id);
    addTimes(history, fields);
    return new WholeStory(
        body,
        fields,
        StoryState.of(history),
        Optional.of(access.lists()).filter(it -> !it.isEmpty()).map(AccessList::commonTo));
  }

  /// By the writers' clocks. An import's own times stand, the second only until somebody edits.
  private static void addTimes(History history, SortedMap<String, String> fields) {
    long first = Long.MAX_VALUE;
    long last = Long.MIN_VALUE;
    boolean isEdited = false;
    for (AuthorLog log : history.logs.stream().toList()) {
      for (int span = 0; span < log.spanCount(); span++) {
        if (log.opensBurst(span)) {
          Edit step = history.firstEditOf(log.author, log.start(span), log.start(span) + 1);
          CausalStamp stamp = step.stamp();
          if (stamp != null && !PutField.mayBeOfRefusedWrite(step)) {
            first = Math.min(first, stamp.epochSeconds());
            last = Math.max(last, stamp.epochSeconds());
            isEdited |= !PutField.isImport(step);
          }
        }
      }
    }
    if (first <= last) {
      String changed = Instant.ofEpochSecond(last).toString();
      String begun = Instant.ofEpochSecond(first).toString();
      fields.putIfAbsent(SourceFields.CREATED, fields.getOrDefault(SourceFields.CHANGED, begun));
      if (isEdited || !fields.containsKey(SourceFields.CHANGED)) {
        fields.put(SourceFields.CHANGED, changed);
      }
    }
  }
}
