package org.quillhouse.cli.archive;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// What an archived story hands to its successor: the words that show and the editor's fields, with
/// none of the history.
record SuccessorText(Map<Section, String> texts, Map<String, String> fields) {
  /// The user to whom a successor's first edits are attributed.
  static final String USER = "archive";

  private static final Set<String> FIELDS =
      Set.of("slug", "byline", "dateline", "urgency", "embargo");
  private static final int EDIT_CHARACTERS = 500_000;
  private static final int FAR_AHEAD_SECONDS = 60;

  static SuccessorText of(TextSnapshot story, ToIntFunction<Author> keptSteps) {
    var texts = new EnumMap<Section, String>(Section.class);
    for (Section section : Section.values()) {
      texts.put(section, story.textKeeping(section, keptSteps));
    }
    var fields = new TreeMap<String, String>();
    for (Edit.Field change : story.fieldChanges()) {
      if (FIELDS.contains(change.name()) && change.end() <= keptSteps.applyAsInt(change.author())) {
        fields.put(change.name(), change.value());
      }
    }
    return new SuccessorText(texts, fields);
  }

  /// The time for the successor's first edits: the old story's last, unless that is by a clock far
  /// ahead. The order's own time would give other ids when it is repeated after a restore, and the
  /// corrections that laptops bring back would find no words to go with.
  static long dateOf(History story, long orderEpochSeconds) {
    long latest = 0;
    for (Author author : story.version().counts().keySet()) {
      for (Edit edit : story.editsOf(author, 0, story.count(author))) {
        CausalStamp stamp = edit.stamp();
        if (stamp != null && stamp.epochSeconds() < orderEpochSeconds + FAR_AHEAD_SECONDS) {
          latest = Math.max(latest, stamp.epochSeconds());
        }
      }
    }
    return latest == 0 ? orderEpochSeconds : latest;
  }

  /// The author is derived from the content, so a retry sends identical edits, and they apply once.
  Author author(long epochSeconds) {
    var spelled = new StringBuilder().append(epochSeconds);
    texts.values().forEach(text -> spelled.append(' ').append(Shards.hash(text)));
    fields.forEach((name, value) -> spelled.append(name).append(Shards.hash(value)));
    return new Author(USER, Shards.hash(spelled.toString()));
  }

  /// The edits that write it into an empty story. The first is the author's *claim* to the story:
  /// one step, which says nothing and outlasts no other change of the slug.
  List<Edit> edits(long epochSeconds) {
    Author author = author(epochSeconds);
    var draft = new Replica();
    var edits = new ArrayList<Edit>();
    edits.add(draft.setField(author, "slug", "", epochSeconds));
    // The embargo comes before the words that it holds back.
    fields.forEach((name, value) -> edits.add(draft.setField(author, name, value, epochSeconds)));
    // The body comes last, since only that may not fit.
    for (Section section : List.of(Section.HEADLINE, Section.NOTE, Section.BODY)) {
      String text = texts.getOrDefault(section, "");
      for (int from = 0, to; from < text.length(); from = to) {
        to = Math.min(text.length(), from + EDIT_CHARACTERS);
        to += Character.isHighSurrogate(text.charAt(to - 1)) ? 1 : 0;
        String part = text.substring(from, to);
        edits.add(draft.insert(author, section, draft.length(section), part, epochSeconds));
      }
    }
    return edits;
  }
}
