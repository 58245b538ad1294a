package org.quillhouse.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Preconditions;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLog.Kind;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.FrozenStamps;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.NonTextEdits;
import org.quillhouse.text.history.Piece;
import org.quillhouse.text.history.TextBuilder;
import org.quillhouse.text.history.TextPieces;
import org.quillhouse.text.history.Version;
import org.quillhouse.text.order.Tombstones;
import org.quillhouse.text.order.TreeWalk;

/// A story's texts and fields as they stood at one moment. It never changes, and any thread may
/// read it while its [History] grows.
///
/// Logs are only ever appended to, so it shares their arrays and costs O(authors) to make. It keeps
/// no order. Each read of the text is one [TreeWalk], in a fifth of the memory of a [Replica].
public final class TextSnapshot {
  private static final int WALK_BYTES_A_SPAN = 24;

  /// The walk's arrays of authors, and the tombstones' array for each.
  private static final int WALK_BYTES_AN_AUTHOR = 64;

  // For the list of pieces, and for the string and the history, if nothing is deleted.
  private static final int TEXT_BYTES_A_SPAN = 4;
  private static final int TEXT_BYTES_A_STORED_BYTE = 4;

  private final AuthorLogs logs;
  private final Version version;
  private final NonTextEdits.Frozen nonTextEdits;
  private final long nonTextBytes;
  private final FrozenStamps stamps;
  private final LongConsumer loan;

  /// The headline and the note by their names. Any read of the body walks them too, and caches them
  /// here. Racing reads store equal values.
  private volatile @Nullable Map<String, String> shortTexts;

  private TextSnapshot(
      AuthorLogs frozenLogs,
      Version version,
      NonTextEdits.Frozen nonTextEdits,
      long nonTextBytes,
      FrozenStamps stamps,
      LongConsumer loan) {
    this.loan = loan;
    this.stamps = stamps;
    logs = frozenLogs;
    this.version = version;
    this.nonTextEdits = nonTextEdits;
    this.nonTextBytes = nonTextBytes;
  }

  /// The story as it stands, for any thread to read. O(authors).
  public static TextSnapshot of(History history) {
    return new TextSnapshot(
        history.logs.frozenAt(AuthorLog::count),
        history.version(),
        history.nonTextEdits.frozen(),
        history.nonTextEdits.sizeBytes(),
        history.causalIndex.frozenStamps(),
        _ -> {});
  }

  /// The same story, whose reads ask for memory before they take it. What that comes to depends on
  /// how much of the text is deleted, and in which script it is.
  ///
  /// @param loan is told how many bytes are needed in all, and throws if there is no such room
  public TextSnapshot borrowingFrom(LongConsumer loan) {
    return new TextSnapshot(logs, version, nonTextEdits, nonTextBytes, stamps, loan);
  }

  /// The same story, for a reader that keeps `bytes` of its own. It asks for those at once.
  public TextSnapshot reserving(long bytes) {
    loan.accept(bytes);
    return borrowingFrom(more -> loan.accept(bytes + more));
  }

  public Version version() {
    return version;
  }

  /// Every field change, in an order that all replicas agree on and that puts winners last.
  public List<Edit.Field> fieldChanges() {
    return nonTextEdits.fieldChanges().stream()
        .filter(it -> it.end() <= version.count(it.author()))
        .toList();
  }

  /// In the order of their arrival.
  public List<Edit.Annotation> annotations() {
    return nonTextEdits.annotations().stream()
        .filter(it -> it.end() <= version.count(it.author()))
        .toList();
  }

  public FrozenStamps stamps() {
    return stamps;
  }

  /// Whether every edit is a field change, but for those of the `ignored` authors, who must have
  /// changed none. O(authors), unless each edit is a single step.
  public boolean hasOnlyFieldsBut(Predicate<Author> ignored) {
    Predicate<AuthorLog> counts = log -> !ignored.test(log.author);
    return logs.stream().filter(counts).allMatch(log -> log.count() == log.spanCount())
        && logs.stream().filter(counts).mapToLong(AuthorLog::count).sum() == fieldChanges().size();
  }

  /// The story as it was at `earlier`, which this must cover. Empty if no replica can have had that
  /// version, because it lacks a character that its edits refer to, or ends inside a transaction.
  /// O(spans).
  public Optional<TextSnapshot> at(Version earlier) {
    Preconditions.checkArgument(version.covers(earlier), "that version has not arrived");
    AuthorLogs cut = logs.frozenAt(log -> earlier.count(log.author));
    return Optional.of(new TextSnapshot(cut, earlier, nonTextEdits, nonTextBytes, stamps, loan))
        .filter(TextSnapshot::isSelfContained);
  }

  /// A measure of the work of reading the text: about the memory that it would take if nothing had
  /// been deleted. Only [#borrowingFrom] tells what a read really needs.
  public long bytesToRead() {
    return logs.stream()
        .mapToLong(log ->
            (long) (WALK_BYTES_A_SPAN + TEXT_BYTES_A_SPAN) * log.spanCount()
                + (long) TEXT_BYTES_A_STORED_BYTE * log.characters.sizeBytes())
        .sum();
  }

  /// They share the memory of the history that they were frozen from.
  public AuthorLogs frozenLogs() {
    return logs;
  }

  /// The memory that this keeps alive, if its story has left memory. O(authors).
  public long keptBytes() {
    return logs.sizeBytes() + nonTextBytes;
  }

  /// The body.
  public String text() {
    return text(0, Integer.MAX_VALUE);
  }

  /// All of a section, however long. O(story).
  public String text(Section section) {
    return textKeeping(section, version::count);
  }

  /// The same, without a copy of its characters.
  public TextPieces pieces(Section section) {
    return piecesKeeping(section, version::count);
  }

  /// As much of the body as lies from `from` up to `to`. O(story).
  public String text(int from, int to) {
    return body(from, to).text();
  }

  /// The same, without a copy of its characters.
  public TextPieces body(int from, int to) {
    return read(from, to).body();
  }

  /// The identity of the character at each position of the body, or nothing for a position outside
  /// it. O(story).
  public List<Optional<Id>> charactersAt(int... positions) {
    var found =
        new ArrayList<Optional<Id>>(Collections.nCopies(positions.length, Optional.empty()));
    int[] passed = {0};
    visitBody(
        version::count,
        (characters, areVisible, _) -> {
          int visible = areVisible ? characters.length() : 0;
          for (int i = 0; i < positions.length; i++) {
            int offset = positions[i] - passed[0];
            if (0 <= offset && offset < visible) {
              found.set(i, Optional.of(new Id(characters.author(), characters.from() + offset)));
            }
          }
          passed[0] += visible;
        });
    return found;
  }

  /// The value of each field that is not empty, with the headline and the note among them. Those
  /// two are cut after 16,384 characters, which is far more than can be sent. It costs a walk,
  /// unless the body has been read.
  public SortedMap<String, String> fields() {
    var fields = new TreeMap<String, String>();
    fieldChanges().forEach(change -> fields.put(change.name(), change.value()));
    Map<String, String> known = shortTexts;
    fields.putAll(known != null ? known : read(0, 0).shortTexts());
    fields.values().removeIf(String::isEmpty);
    return fields;
  }

  /// A section as it would read had each author stopped after `keptSteps`. What others typed among
  /// the words that are left out stays where it is.
  public String textKeeping(Section section, ToIntFunction<Author> keptSteps) {
    return piecesKeeping(section, keptSteps).text();
  }

  public interface CharactersVisitor {
    /// @param text copies the characters, even if they are deleted
    void visit(IdRange characters, boolean areVisible, Supplier<String> text);
  }

  /// Visits the body in order, with its tombstones, as in [#textKeeping]. O(story).
  public void visitBody(ToIntFunction<Author> keptSteps, CharactersVisitor visitor) {
    visit(Section.BODY, keptSteps, visitor);
  }

  /// The same for any section.
  public void visit(Section wanted, ToIntFunction<Author> keptSteps, CharactersVisitor visitor) {
    TreeWalk.visit(
        logs,
        tombstonesKeeping(log -> keptSteps.applyAsInt(log.author)),
        new TreeWalk.Visitor() {
          private boolean isWanted;

          @Override
          public void begin(Section section) {
            isWanted = section == wanted;
          }

          @Override
          public void visit(long piece, int rightDepth, int leftDepth) {
            if (isWanted) {
              AuthorLog log = logs.get(Piece.author(Piece.first(piece)));
              int step = log.step(Piece.first(piece));
              var characters = new IdRange(log.author, step, step + Piece.length(piece));
              visitor.visit(characters, !Piece.isDeleted(piece), () -> textOf(log, piece));
            }
          }
        });
  }

  private static String textOf(AuthorLog log, long piece) {
    var text = new TextBuilder(Piece.length(piece));
    int slot = Piece.slot(Piece.first(piece));
    text.append(log.characters, slot, slot + Piece.length(piece));
    return text.toString();
  }

  private TextPieces piecesKeeping(Section section, ToIntFunction<Author> keptSteps) {
    var whole = new Excerpt(0, Integer.MAX_VALUE);
    walk(Map.of(section, whole), tombstonesKeeping(log -> keptSteps.applyAsInt(log.author)));
    return whole.visible;
  }

  private record Reading(TextPieces body, Map<String, String> shortTexts) {}

  private Reading read(int from, int to) {
    var body = new Excerpt(from, to);
    var headline = new Excerpt(0, Edit.Field.MAX_VALUE_BYTES);
    var note = new Excerpt(0, Edit.Field.MAX_VALUE_BYTES);
    walk(
        Map.of(Section.BODY, body, Section.HEADLINE, headline, Section.NOTE, note),
        tombstonesKeeping(AuthorLog::count));
    var texts =
        Map.of(
            Section.HEADLINE.fieldName(),
            headline.visible.text(),
            Section.NOTE.fieldName(),
            note.visible.text());
    shortTexts = texts;
    return new Reading(body.visible, texts);
  }

  /// Every walk begins with this, which asks for the memory of all of it.
  private Tombstones tombstonesKeeping(ToIntFunction<AuthorLog> keptSteps) {
    loan.accept(bytesToWalk());
    return new Tombstones(logs, keptSteps);
  }

  long bytesToWalk() {
    return logs.stream()
        .mapToLong(log ->
            WALK_BYTES_AN_AUTHOR
                + (long) WALK_BYTES_A_SPAN * log.spanCount()
                + log.slots.count() / Byte.SIZE)
        .sum();
  }

  private void walk(Map<Section, Excerpt> wanted, Tombstones tombstones) {
    var nothing = new Excerpt(0, 0);
    TreeWalk.visit(
        logs,
        tombstones,
        new TreeWalk.Visitor() {
          private Excerpt excerpt = nothing;

          @Override
          public void begin(Section section) {
            excerpt = wanted.getOrDefault(section, nothing);
          }

          @Override
          public void visit(long piece, int rightDepth, int leftDepth) {
            excerpt.take(piece);
          }
        });
  }

  /// Gathers a range of one section from its pieces.
  private final class Excerpt {
    private final TextPieces visible = new TextPieces(logs, loan, bytesToWalk());
    private final int from;
    private final int to;
    private int position;

    Excerpt(int from, int to) {
      this.from = from;
      this.to = to;
    }

    void take(long piece) {
      int start = Math.max(from, position);
      long key = Piece.first(piece) + start - position;
      position += Piece.visible(piece);
      int count = Math.clamp(to, 0, position) - start;
      if (count > 0) {
        visible.add(key, count);
      }
    }
  }

  private boolean isSelfContained() {
    return logs.stream()
        .allMatch(log -> refersOnlyToWhatIsHere(log) && endsBetweenTransactions(log));
  }

  private boolean endsBetweenTransactions(AuthorLog log) {
    for (int span = 0; span < log.spanCount(); span++) {
      if (log.opensBurst(span)
          && log.start(span) + stamps.transactionSteps(log.burst(span)) > log.count()) {
        return false;
      }
    }
    return true;
  }

  private boolean refersOnlyToWhatIsHere(AuthorLog log) {
    for (int span = 0; span < log.spanCount(); span++) {
      int steps = log.end(span) - log.start(span);
      int highest = log.targetStep(span) + (log.kind(span) == Kind.DELETE_FORWARD ? steps - 1 : 0);
      int owner = log.targetAuthor(span);
      if (owner != AuthorLog.NOBODY && highest >= logs.get(owner).count()) {
        return false;
      }
    }
    return true;
  }
}
