package org.quillhouse.cli.backup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.search.index.Phrase;
import org.quillhouse.node.signoff.Erasure;
import org.quillhouse.node.signoff.feed.SignedTextStore;
import org.quillhouse.node.signoff.feed.VolumeName;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/// Finds some words in all that a story has ever held. It takes them as a [Phrase], so it finds
/// every spelling that a search does.
///
/// A text is replayed, and looked at around each key. So words are found though they were typed out
/// of order, corrected, split or deleted. Stamps order different people's edits only to within ten
/// seconds, and not at all offline. So it replays those twice: with deletions last, and first.
/// [PossibleTexts] finds the words themselves in every other order.
final class PastWords {
  /// How many times the words' length a match may take, with its white space.
  private static final int REACH = 4;

  /// And this many characters more, for endings and marks.
  private static final int MORE_REACH = 32;

  private final String words;
  private final Phrase phrase;
  private final int reach;

  /// All that the story which is being read has ever had.
  private Set<String> languages = Set.of();

  PastWords(String words) {
    this.words = words;
    phrase = new Phrase(words);
    reach = REACH * words.length() + MORE_REACH;
  }

  /// The stories that have to be purged so that this entry no longer has the words.
  ///
  /// @throws MalformedException if the entry is damaged
  Set<String> storiesIn(BackupEntry entry) {
    String story = entry.story();
    List<Edit> edits = entry.edits().toList();
    languages = languagesIn(edits);
    if (!Names.isInternal(story)) {
      return edits.stream().anyMatch(this::isBesideTheText) || wasInText(edits)
          ? Set.of(story)
          : Set.of();
    }
    List<Edit.SignOff> statements =
        edits.stream()
            .filter(Edit.SignOff.class::isInstance)
            .map(Edit.SignOff.class::cast)
            .toList();
    if (story.startsWith(SignedTextStore.PREFIX)) {
      return isIn(SignedTextStore.textIn(statements)) ? Set.of(Names.placedWith(story)) : Set.of();
    }
    return story.startsWith(SignOffs.PREFIX) || VolumeName.isOne(story)
        ? statements.stream()
            .flatMap(it -> Erasure.recordIn(it.statement()).stream())
            .filter(it ->
                isIn(it.reason())
                    || it.fields().entrySet().stream()
                        .anyMatch(field -> isIn(field.getKey()) || isIn(field.getValue())))
            .map(SignOffRecord::source)
            .collect(Collectors.toSet())
        : Set.of();
  }

  private boolean isBesideTheText(Edit edit) {
    return switch (edit) {
      case Edit.Field field -> isIn(field.name()) || isIn(field.value());
      case Edit.Annotation annotation -> isIn(annotation.body()) || isInJson(annotation.body());
      case Edit.SignOff signOff ->
          !AccessRecord.isOne(edit) && (isIn(signOff.statement()) || isInJson(signOff.statement()));
      case Edit.Insert _, Edit.Delete _ -> false;
    };
  }

  /// Comments and suggestions are JSON, in which a quotation mark or a line break is escaped.
  private boolean isInJson(String body) {
    if (body.indexOf('\\') < 0) {
      return false;
    }
    try (JsonParser json = Json.MAPPER.createParser(body)) {
      for (JsonToken token; (token = json.nextToken()) != null; ) {
        if (token == JsonToken.VALUE_STRING && isIn(json.getString())) {
          return true;
        }
      }
      return false;
    } catch (JacksonException _) {
      return false;
    }
  }

  private boolean wasInText(List<Edit> edits) {
    return wasInText(edits, /* deletesFirst= */ false)
        || (edits.stream().map(Edit::author).distinct().count() > 1
            && wasInText(edits, /* deletesFirst= */ true));
  }

  private boolean wasInText(List<Edit> edits, boolean deletesFirst) {
    var byAuthor = new LinkedHashMap<Author, Deque<Edit>>();
    edits.forEach(it -> byAuthor.computeIfAbsent(it.author(), _ -> new ArrayDeque<>()).add(it));
    var replay = new Replay(deletesFirst);
    byAuthor.values().forEach(replay::schedule);
    for (Edit edit; (edit = replay.next()) != null; ) {
      if (isAround(edit, replay.replica)) {
        return true;
      }
    }
    return deletesFirst && PossibleTexts.have(TextSnapshot.of(replay.replica.history()), words);
  }

  private boolean isAround(Edit edit, Replica replica) {
    return switch (edit) {
      case Edit.Insert insert ->
          isAround(new Id(insert.author(), insert.end() - 1), insert.text(), replica);
      case Edit.Delete delete ->
          isAround(new Id(delete.target().author(), delete.target().from()), "", replica);
      case Edit.Field _, Edit.Annotation _, Edit.SignOff _ -> false;
    };
  }

  /// @param typed what has just been inserted, up to `last`
  private boolean isAround(Id last, String typed, Replica replica) {
    Section section = replica.sectionOf(last);
    int end = replica.positionAfter(section, last);
    int start = end - typed.codePointCount(0, typed.length());
    String before = replica.text(section, Math.max(0, start - reach), start) + typed;
    String after = replica.text(section, end, Math.min(replica.length(section), end + reach));
    if (isIn(before + after)) {
      return true;
    }
    // Keys that followed each other are one edit, and each stood beside `after` for a moment.
    return !after.isEmpty()
        && phrase.mayHave(after.codePointAt(0))
        && IntStream.range(before.length() - typed.length() + 1, before.length())
            .anyMatch(
                to -> phrase.isSpelledOutIn(before.substring(Math.max(0, to - reach), to) + after));
  }

  private boolean isIn(String text) {
    return phrase.isIn(text, languages);
  }

  /// A signed text does not say which language it is in, but the story that it came from does.
  private static Set<String> languagesIn(List<Edit> edits) {
    var tags = new HashSet<>(Set.of(""));
    for (Edit edit : edits) {
      if (edit instanceof Edit.Field field && field.name().equals(DeskFields.LANGUAGE)) {
        tags.add(field.value());
      }
    }
    return tags;
  }

  /// Applies each author's edits in their order, and deletes one character at a time.
  private static final class Replay {
    final Replica replica = new Replica();
    private final boolean deletesFirst;
    private final Deque<Deque<Edit>> ready = new ArrayDeque<>();
    private final Deque<Deque<Edit>> later = new ArrayDeque<>();

    /// By the author and the step that they wait for.
    private final Map<Author, SortedMap<Integer, List<Deque<Edit>>>> waiting = new HashMap<>();

    Replay(boolean deletesFirst) {
      this.deletesFirst = deletesFirst;
    }

    void schedule(Deque<Edit> edits) {
      if (!edits.isEmpty()) {
        ((edits.getFirst() instanceof Edit.Delete) == deletesFirst ? ready : later).add(edits);
      }
    }

    /// The edit that it has just applied, or null at the end.
    @Nullable Edit next() {
      while (!ready.isEmpty() || !later.isEmpty()) {
        Deque<Edit> edits = (ready.isEmpty() ? later : ready).remove();
        if (edits.getFirst() instanceof Edit.Delete delete && delete.length() > 1) {
          edits.remove();
          edits.addFirst(delete.slice(delete.number() + 1, delete.end()));
          edits.addFirst(delete.slice(delete.number(), delete.number() + 1));
        }
        switch (replica.apply(edits.getFirst())) {
          case ApplyResult.Applied(Edit fresh) -> {
            edits.remove();
            schedule(edits);
            var freed = waitingFor(fresh.author()).headMap(fresh.end());
            freed.values().forEach(all -> all.forEach(this::schedule));
            freed.clear();
            return fresh;
          }
          case ApplyResult.Duplicate() -> {
            edits.remove();
            schedule(edits);
          }
          case ApplyResult.Missing(Id step) ->
              waitingFor(step.author())
                  .computeIfAbsent(step.number(), _ -> new ArrayList<>())
                  .add(edits);
          case ApplyResult.Invalid(String reason) -> throw new MalformedException(reason);
        }
      }
      if (waiting.values().stream().anyMatch(it -> !it.isEmpty())) {
        throw new MalformedException("an edit refers to one that is missing");
      }
      return null;
    }

    private SortedMap<Integer, List<Deque<Edit>>> waitingFor(Author author) {
      return waiting.computeIfAbsent(author, _ -> new TreeMap<>());
    }
  }
}
