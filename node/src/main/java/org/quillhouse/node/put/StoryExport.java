package org.quillhouse.node.put;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ninjs.NinjsNames;
import org.quillhouse.node.ninjs.NinjsReader;
import org.quillhouse.node.ninjs.WholeStory;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.SourceFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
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
    fields.keySet().removeIf(it -> !NinjsNames.isExported(it));
    SortedMap<String, String> unchecked = takeUnchecked(fields);
    if (Embargoes.isUnfinishedAmong(text.fieldChanges())) {
      // It stops every release.
      unchecked.putIfAbsent(Embargoes.FIELD, Embargoes.HALF_TYPED);
    }
    Optional<AccessList> list =
        access.lists().isEmpty()
            ? ownersList(access, history.version().counts().keySet().stream().map(Author::user))
            : Optional.of(AccessList.commonTo(access.lists()));
    boolean isOpened = PrivateIds.ownerTagIn(id).isPresent() && !access.isRestricted();
    return new WholeStory(body, fields, unchecked, StoryState.of(history), list, isOpened);
  }

  /// The list that gives the same access as a private id with none, if its owner is among `users`.
  /// Under another id, the story would otherwise be open to all staff.
  static Optional<AccessList> ownersList(StoryAccess access, Stream<String> users) {
    return access
        .ownerTag()
        .flatMap(tag -> users.filter(it -> PrivateIds.ownerTagOf(it).equals(tag)).findAny())
        .map(owner -> new AccessList(Map.of(owner, AccessLevel.MANAGE), Map.of()));
  }

  /// Takes out those that an import would refuse or change, if they were in their usual places.
  private static SortedMap<String, String> takeUnchecked(SortedMap<String, String> fields) {
    var unchecked = new TreeMap<String, String>();
    fields.forEach((name, value) -> {
      if (!NinjsReader.keeps(name, value) || !mayBeWritten(name, value)) {
        unchecked.put(name, value);
      }
    });
    fields.entrySet().stream()
        .filter(it -> it.getKey().startsWith(DeskFields.SUBJECT))
        .skip(FieldChanges.MAX_SUBJECTS)
        .forEach(it -> unchecked.put(it.getKey(), it.getValue()));
    fields.keySet().removeAll(unchecked.keySet());
    return unchecked;
  }

  private static boolean mayBeWritten(String name, String value) {
    try {
      StoryImport.check(name, value);
      return true;
    } catch (HttpProblem _) {
      return false;
    }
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
            isEdited |= !PutField.isImport(step) && !PutField.isOfUnchangedWrite(step);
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
