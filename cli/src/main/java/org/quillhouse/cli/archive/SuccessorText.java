package org.quillhouse.cli.archive;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.quillhouse.node.signoff.CrossedTables;
import org.quillhouse.sync.EmbargoTime;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.NodeFields;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Formatter;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.format.Restyle;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.history.History;

/// What an archived story hands to its successor: the words that show, their formatting and the
/// fields, with none of the history.
///
/// @param story the archived story
/// @param epochSeconds the time of the successor's first edits
/// @param access whose lists a user of the successor must all be on
/// @param isEmbargoHalfTyped whether releases are stopped, though `fields` does not show it
/// @param crossedTables the parts of the body that cannot be signed off until they are checked
record SuccessorText(
    String story,
    long epochSeconds,
    Map<Section, String> texts,
    Map<String, String> fields,
    List<Span> spans,
    List<AccessRecord> access,
    boolean isEmbargoHalfTyped,
    List<Part> crossedTables) {
  record Part(int from, int to) {}

  /// Their values name steps of the old story. The formatting is carried as spans.
  private static final Set<String> LEFT_BEHIND = Set.of(Mark.FIELD, StoryState.FIELD);

  private static final int EDIT_CHARACTERS = 500_000;
  private static final int FAR_AHEAD_SECONDS = 60;
  private static final int MAX_STEM_LENGTH = 116;
  private static final long FIRST_NUMBER = 1_000_000_000;

  /// @param embargoes those in force in all the stories that the successor closes, and
  ///   [Embargoes#HALF_TYPED] if one is unfinished
  static SuccessorText of(
      String id,
      History history,
      long frozenEpochSeconds,
      ToIntFunction<Author> keptSteps,
      List<AccessRecord> access,
      List<String> embargoes) {
    TextSnapshot story = TextSnapshot.of(history);
    var texts = new EnumMap<Section, String>(Section.class);
    for (Section section : Section.values()) {
      texts.put(section, story.textKeeping(section, keptSteps));
    }
    var fields = new TreeMap<String, String>();
    for (Edit.Field change : story.fieldChanges()) {
      if (isCarried(change.name()) && change.end() <= keptSteps.applyAsInt(change.author())) {
        fields.put(change.name(), change.value());
      }
    }
    // Neither leaving a user out nor going back to an earlier story may lift an embargo.
    for (String embargo : embargoes) {
      if (endOf(embargo).isAfter(endOf(fields.getOrDefault("embargo", "")))) {
        fields.put("embargo", embargo);
      }
    }
    return new SuccessorText(
        id,
        dateOf(history, frozenEpochSeconds),
        texts,
        fields,
        FormattedText.keeping(story, keptSteps).spans(),
        access,
        embargoes.contains(Embargoes.HALF_TYPED)
            && !stopsReleases(fields.getOrDefault("embargo", "")),
        crossedTablesOf(story, texts.getOrDefault(Section.BODY, "")));
  }

  /// Leaving edits out moves the text, so one crossing then puts all its tables in doubt.
  private static List<Part> crossedTablesOf(TextSnapshot story, String body) {
    List<Part> tables =
        CrossedTables.in(story).stream().map(it -> new Part(it.from(), it.to())).toList();
    return (tables.isEmpty() || body.equals(story.text())
            ? tables.stream()
            : Stream.of(new Part(0, body.codePointCount(0, body.length()))))
        .filter(it -> it.from < it.to)
        .toList();
  }

  private static boolean isCarried(String field) {
    return !LEFT_BEHIND.contains(field)
        && !NodeFields.isOne(field)
        && Section.ofField(field).isEmpty();
  }

  private static boolean stopsReleases(String embargo) {
    var author = new Author(AccessPolicy.ARCHIVE_USER, 1);
    return Embargoes.isUnfinishedAmong(
        List.of(new Edit.Field(author, 0, null, Embargoes.FIELD, embargo)));
  }

  /// An embargo that is not a time still stops a sign-off, so it counts for more than none.
  private static Instant endOf(String embargo) {
    return EmbargoTime.parse(embargo).orElse(embargo.isEmpty() ? Instant.MIN : Instant.EPOCH);
  }

  /// The time for the successor's first edits: the old story's last, unless that is by a clock far
  /// ahead. The order's own time would give other ids when it is repeated after a restore, and the
  /// corrections that laptops bring back would find no words to go with.
  private static long dateOf(History story, long orderEpochSeconds) {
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
  Author author() {
    var spelled = new StringBuilder(story).append(' ').append(epochSeconds);
    texts.values().forEach(text -> spelled.append(' ').append(Shards.hash(text)));
    fields.forEach((name, value) -> spelled.append(name).append(Shards.hash(value)));
    spans.forEach(it ->
        spelled.append(
            " %s %s %s %s".formatted(it.from(), it.to(), it.style(), Shards.hash(it.value()))));
    access.forEach(it -> spelled.append(' ').append(it.id()));
    spelled.append(isEmbargoHalfTyped ? Embargoes.HALF_TYPED : "");
    crossedTables.forEach(it -> spelled.append(' ').append(it.from).append('-').append(it.to));
    return new Author(AccessPolicy.ARCHIVE_USER, Shards.hash(spelled.toString()));
  }

  /// The ids that a story with this text may have, such as `budget.4810263170`, best first. They
  /// follow from the text, so no other text is given one of them, not even after a restore. All are
  /// in the shard of the line's sign-offs, however many shards there are.
  Stream<String> ids(String origin) {
    String stem = origin.substring(0, Math.min(origin.length(), MAX_STEM_LENGTH));
    return LongStream.iterate(
            FIRST_NUMBER + Math.floorMod(author().nonce(), 8 * FIRST_NUMBER), it -> it + 1)
        .mapToObj(number -> stem + "." + number)
        .filter(id -> Shards.positionOf(id) == Shards.positionOf(origin));
  }

  /// The latest loss under which the records leave the story open to its members. So the successor
  /// of a closed story is closed too.
  private LossStamp stampOfAccess() {
    return access.stream()
        .sorted(Comparator.comparingLong(AccessRecord::epochMillis).reversed())
        .map(AccessRecord::stamp)
        .filter(it -> !StoryAccess.of(story, access, it).isClosed())
        .findFirst()
        .orElse(LossStamp.NONE);
  }

  /// The edits that write it into an empty story.
  List<Edit> edits() {
    Author author = author();
    var draft = new Replica();
    var edits = new ArrayList<Edit>();
    if (!access.isEmpty()) {
      edits.add(
          new AccessRecord(
                  author.nonce(),
                  author.user(),
                  1000 * epochSeconds,
                  List.of(),
                  0,
                  access.stream().flatMap(it -> it.lists().stream()).toList(),
                  stampOfAccess())
              .asCopy(author.user()));
      draft.apply(edits.getLast());
    }
    edits.add(draft.setField(author, "slug", "", epochSeconds));
    // The embargo comes before the words that it holds back.
    fields.forEach((name, value) -> edits.add(draft.setField(author, name, value, epochSeconds)));
    if (isEmbargoHalfTyped) {
      edits.add(draft.setField(author, Embargoes.FIELD, Embargoes.HALF_TYPED, epochSeconds));
    }
    // The old story's open cards stay behind, so the editor opens one card for the whole text.
    String alert =
        "{\"alert\":\"successor\",\"of\":\"%s\",\"at\":%s}".formatted(story, 1000 * epochSeconds);
    edits.add(new Edit.Annotation(author, edits.getLast().end(), null, false, alert));
    draft.apply(edits.getLast());
    for (Section section : List.of(Section.HEADLINE, Section.NOTE, Section.BODY)) {
      String text = texts.getOrDefault(section, "");
      for (int from = 0, to; from < text.length(); from = to) {
        to = Math.min(text.length(), from + EDIT_CHARACTERS);
        to += Character.isHighSurrogate(text.charAt(to - 1)) ? 1 : 0;
        String part = text.substring(from, to);
        edits.add(draft.insert(author, section, draft.length(section), part, epochSeconds));
      }
    }
    int body = edits.getLast().end() - draft.length(Section.BODY);
    List<IdRange> crossed =
        crossedTables.stream()
            .map(it -> new IdRange(author, body + it.from, body + it.to))
            .toList();
    for (String note : CrossedTables.carrying(crossed)) {
      edits.add(new Edit.Annotation(author, edits.getLast().end(), null, false, note));
      draft.apply(edits.getLast());
    }
    var formatter = new Formatter(draft, author, epochSeconds);
    spans.forEach(span -> edits.add(formatter.mark(Restyle.giving(span))));
    return edits;
  }
}
