package org.quillhouse.text;

import static org.quillhouse.text.edit.Preconditions.checkArgument;
import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Anchor;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.edit.Unicode;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Piece;
import org.quillhouse.text.history.TextBuilder;
import org.quillhouse.text.history.Version;
import org.quillhouse.text.order.ChangeListener;
import org.quillhouse.text.order.PieceTree;
import org.quillhouse.text.order.TextOrder;

/// One replica of a story that can be read and edited: a [History], and the order of its text.
///
/// Replicas with the same edits have the same text, whatever order those came in. Positions count
/// code points. A bad argument gets an `IllegalArgumentException` and changes nothing. A method
/// that takes no [Section] works on the body.
///
/// An edit or a look-up costs O(log n) and its own length. Edits applied with no listener are put
/// in order by the next call that reads the text, so even reading is for one thread.
public final class Replica {
  /// How far a typist's stamp looks each way, in characters and in pieces. A browser's does the
  /// same.
  private static final int REVIEW_REACH = 400;

  private static final int MAX_PIECES_NEAR = 256;

  private final History history;
  private final TextOrder order;
  private final RunAtCaret run;

  /// The size of the transaction that has been begun, and how many of its steps are yet to be made.
  private int transactionSteps;

  private int transactionStepsLeft;

  private @Nullable UnnamedWords unnamedWords;

  /// Where in the body a typist is making an edit, for as long as that call lasts.
  private @Nullable Span typistsPlace;

  private record Span(int from, int to) {}

  public Replica() {
    this(new History());
  }

  /// Takes over `history`, which no other replica may have.
  public Replica(History history) {
    this.history = history;
    order = new TextOrder(history);
    run = new RunAtCaret(history);
  }

  /// A replica of standalone `batches`, which must apply in the order given.
  ///
  /// @throws MalformedException if one is bad or refers to something that none before it holds
  public static Replica load(List<byte[]> batches) {
    var replica = new Replica();
    replica.history.applyPages(batches);
    return replica;
  }

  /// Every edit, as one packed batch.
  public byte[] snapshot() {
    return Batch.pack(history.lacking(Version.EMPTY, Integer.MAX_VALUE));
  }

  public History history() {
    return history;
  }

  public ApplyResult apply(Edit edit) {
    return history.apply(edit);
  }

  /// Applies `edit`, and tells `listener` what that did to the body.
  public ApplyResult apply(Edit edit, ChangeListener listener) {
    order.catchUp();
    ApplyResult result = history.apply(edit);
    if (result instanceof ApplyResult.Applied(Edit fresh)) {
      order.follow(fresh, listener);
    }
    return result;
  }

  /// A hint that `edits` are about to be applied with a listener, so that the memory they need can
  /// be prefetched. It helps with tens or hundreds of scattered edits in a story that has left the
  /// processor's cache.
  public void prefetch(List<Edit> edits) {
    order.prefetch(edits);
  }

  PieceTree pieces() {
    return order.pieces();
  }

  /// Puts the edits applied so far in order now, so that the next read does not pay for it.
  public void putInOrder() {
    order.catchUp();
  }

  /// Makes one transaction of the next calls that edit the text, which must be by one author and
  /// take exactly `steps`. Otherwise each call is a transaction of its own.
  public void beginTransaction(int steps) {
    checkArgument(steps > 0, "a transaction has no steps");
    checkState(transactionStepsLeft == 0, "the last transaction is not finished");
    transactionSteps = steps;
    transactionStepsLeft = steps;
  }

  /// Runs `edit`, which changes the body from `from` up to `to`, for somebody who reads the text.
  /// Its stamp names the words near it, so that the editor's review knows what they had seen.
  public List<Edit> asTypist(int from, int to, Supplier<List<Edit>> edit) {
    checkRange(from, to);
    typistsPlace = new Span(from, to);
    try {
      return edit.get();
    } finally {
      typistsPlace = null;
    }
  }

  /// Types `text` at position `at`, and returns the edit for other replicas.
  public Edit.Insert insert(Author author, int at, String text, long epochSeconds) {
    AuthorLog log = history.logs.find(author);
    int number = log == null ? 0 : log.count();
    int ownLeft = run.ownStepBefore(at, log);
    Id parent;
    Side side = Side.RIGHT;
    if (ownLeft >= 0) {
      parent = new Id(author, ownLeft);
    } else {
      checkRange(at, at);
      Anchor anchor = order.anchorAt(author, Section.BODY, at);
      parent = anchor.parent();
      side = anchor.side();
    }
    Edit.Insert insert =
        stampedIfDue(new Edit.Insert(author, number, null, parent, side, text), log, epochSeconds);
    if (log == null) {
      log = history.logs.findOrAdd(author);
    }
    history.append(log, insert);
    run.typed(at, log, number, ownLeft >= 0 && ownLeft == number - 1);
    return insert;
  }

  /// Types `text` at position `at` of any section.
  public Edit.Insert insert(
      Author author, Section section, int at, String text, long epochSeconds) {
    if (section == Section.BODY) {
      return insert(author, at, text, epochSeconds);
    }
    checkRange(section, at, at);
    Anchor anchor = order.anchorAt(author, section, at);
    Section root = anchor.parent() == null ? section : null;
    var bare =
        new Edit.Insert(
            author, history.count(author), null, anchor.parent(), root, anchor.side(), text);
    Edit.Insert insert = stampedIfDue(bare, history.logs.find(author), epochSeconds);
    history.append(insert);
    return insert;
  }

  /// Deletes the characters from `from` up to `to` of any section.
  public List<Edit> delete(Author author, Section section, int from, int to, long epochSeconds) {
    if (section == Section.BODY) {
      return delete(author, from, to, epochSeconds);
    }
    List<IdRange> targets = idsBetween(section, from, to);
    checkArgument(from < to, "there is nothing to delete");
    return deleteAll(author, targets, epochSeconds);
  }

  /// Deletes the characters from `from` up to `to`, and returns an edit for each range of ids.
  public List<Edit> delete(Author author, int from, int to, long epochSeconds) {
    IdRange target = from < to ? run.between(from, to) : null;
    if (target == null) {
      checkRange(from, to);
      checkArgument(from < to, "there is nothing to delete");
      PieceTree pieces = order.pieces();
      long key = pieces.keyAt(from);
      run.standBefore(from, key, pieces.piece(pieces.find(key)));
      target = run.between(from, to);
    }
    if (target == null) {
      return deleteAll(author, idsBetween(from, to), epochSeconds);
    }
    Edit edit = deleteFirst(author, target, to - from, epochSeconds);
    run.deleted(from, to);
    return List.of(edit);
  }

  /// Deletes all of `section` that is here, and types `text` in its place, as one transaction. What
  /// others have typed there meanwhile is kept, beside it.
  public List<Edit> replace(Author author, Section section, String text, long epochSeconds) {
    checkArgument(Unicode.isWellFormed(text), "the text has a lone surrogate");
    int steps = length(section) + text.codePointCount(0, text.length());
    checkArgument(steps > 0, "there is nothing to replace");
    checkArgument(history.count(author) <= Id.MAX_STEPS - steps, "a step number is out of range");
    beginTransaction(steps);
    var edits = new ArrayList<Edit>();
    if (length(section) > 0) {
      edits.addAll(delete(author, section, 0, length(section), epochSeconds));
    }
    if (!text.isEmpty()) {
      edits.add(insert(author, section, 0, text, epochSeconds));
    }
    return edits;
  }

  /// Sets a field, over every value for it that this replica has seen.
  public Edit.Field setField(Author author, String name, String value, long epochSeconds) {
    Edit.Field field = history.nextField(author, name, value, epochSeconds);
    history.append(field);
    return field;
  }

  public int length() {
    return length(Section.BODY);
  }

  public int length(Section section) {
    return order.pieces().length(section);
  }

  public String text() {
    return text(0, length());
  }

  public String text(int from, int to) {
    return text(Section.BODY, from, to);
  }

  public String text(Section section) {
    return text(section, 0, length(section));
  }

  public String text(Section section, int from, int to) {
    checkRange(section, from, to);
    var text = new TextBuilder(to - from);
    forEachVisible(section, from, to, (log, start, end) -> text.append(log.characters, start, end));
    return text.toString();
  }

  /// The identity of the character at `position`, which says who wrote it.
  public Id idAt(int position) {
    checkRange(position, position + 1);
    return order.id(order.pieces().keyAt(position));
  }

  /// The identities of the characters from `from` up to `to`, in the order of the text.
  public List<IdRange> idsBetween(int from, int to) {
    return idsBetween(Section.BODY, from, to);
  }

  public List<IdRange> idsBetween(Section section, int from, int to) {
    checkRange(section, from, to);
    var ranges = new ArrayList<IdRange>(1);
    forEachVisible(
        section,
        from,
        to,
        (log, firstSlot, endSlot) -> {
          int start = log.slots.stepOf(firstSlot);
          int end = start + endSlot - firstSlot;
          boolean adjoins =
              !ranges.isEmpty()
                  && ranges.getLast().to() == start
                  && ranges.getLast().author().equals(log.author);
          ranges.add(new IdRange(log.author, adjoins ? ranges.removeLast().from() : start, end));
        });
    return ranges;
  }

  /// Where a character that `author` typed at position `at` would hang (R1).
  public Anchor anchorAt(Author author, Section section, int at) {
    checkRange(section, at, at);
    return order.anchorAt(author, section, at);
  }

  public Caret caretAt(int position) {
    return position == 0 ? Caret.START : new Caret(idAt(position - 1));
  }

  /// Whether `caret`, which may come from another replica, sticks to a character that is here.
  public boolean knows(Caret caret) {
    Id left = caret.left();
    return left == null || history.areCharacters(left.author(), left.number(), left.number() + 1);
  }

  /// Of a character that is here, which may be deleted.
  public Section sectionOf(Id character) {
    return order.sectionOf(order.key(character));
  }

  /// The position after a character, which may be deleted. If it is in another section, that is at
  /// an end of this one or beyond.
  public int positionAfter(Section section, Id character) {
    return order.positionAfter(order.key(character)) - order.pieces().start(section);
  }

  public int positionOf(Caret caret) {
    checkArgument(knows(caret), "the caret's character has not arrived");
    // A caret in another section lies beyond the body.
    return caret.left() == null
        ? 0
        : Math.min(length(), order.positionAfter(order.key(caret.left())));
  }

  /// Checks the order against the history, for tests. O(story).
  public void checkInvariants() {
    order.pieces().checkInvariants();
    TextSnapshot walked = TextSnapshot.of(history);
    checkState(walked.text().equals(text()), "a walk gives another text");
    for (Section section : List.of(Section.HEADLINE, Section.NOTE)) {
      String start = text(section, 0, Math.min(length(section), Edit.Field.MAX_VALUE_BYTES));
      checkState(
          walked.fields().getOrDefault(section.fieldName(), "").equals(start),
          "a walk gives another field");
    }
    long weight = 0;
    var again = new History();
    for (Edit edit : history.lacking(Version.EMPTY, Integer.MAX_VALUE)) {
      checkState(again.apply(edit) instanceof ApplyResult.Applied, "the spans are out of order");
      weight += edit.weight();
    }
    checkState(weight == history.weight(), "the weight is wrong");
  }

  private Edit.Insert stampedIfDue(Edit.Insert bare, @Nullable AuthorLog log, long epochSeconds) {
    CausalStamp stamp =
        stampIfDue(bare.author(), log, bare.length(), epochSeconds, bare.continuesRun());
    if (stamp == null) {
      return bare;
    }
    return new Edit.Insert(
        bare.author(), bare.number(), stamp, bare.parent(), bare.root(), bare.side(), bare.text());
  }

  /// The stamp for the first of the `steps` that one call takes, unless they need none.
  private @Nullable CausalStamp stampIfDue(
      Author author, @Nullable AuthorLog log, int steps, long epochSeconds, boolean continues) {
    int begun = steps;
    if (transactionStepsLeft > 0) {
      checkArgument(steps <= transactionStepsLeft, "the edit is longer than its transaction");
      begun = transactionStepsLeft == transactionSteps ? transactionSteps : 0;
      transactionStepsLeft -= steps;
    }
    UnnamedWords words = searchNearTypist(author, epochSeconds, continues && steps == 1);
    List<Author> near = words == null ? List.of() : words.found();
    if (begun <= 1
        && near.isEmpty()
        && !history.causalIndex.isStampDue(log, epochSeconds, continues)) {
      return null;
    }
    CausalStamp stamp = history.causalIndex.newStampNaming(author, epochSeconds, near);
    if (words != null) {
      words.onStamped(stamp);
    }
    return stamp.covering(begun);
  }

  /// Null unless the edit is a typist's. O(the pieces within reach).
  private @Nullable UnnamedWords searchNearTypist(
      Author author, long epochSeconds, boolean isNextKey) {
    Span place = typistsPlace;
    if (place == null) {
      return null;
    }
    if (unnamedWords == null || !unnamedWords.typist.equals(author)) {
      unnamedWords = new UnnamedWords(author);
    }
    UnnamedWords words = unnamedWords;
    if (words.beginSearch(epochSeconds, isNextKey)) {
      LongConsumer visitor =
          piece -> {
            AuthorLog log = history.logs.get(Piece.author(Piece.last(piece)));
            words.onNear(log.author, log.step(Piece.last(piece)));
          };
      order.pieces().forEachNear(place.from, REVIEW_REACH, MAX_PIECES_NEAR, visitor);
      if (place.to > place.from) {
        order.pieces().forEachNear(place.to, REVIEW_REACH, MAX_PIECES_NEAR, visitor);
      }
    }
    return words;
  }

  /// @param steps of the whole delete, of which `target` is the first range
  private Edit deleteFirst(Author author, IdRange target, int steps, long epochSeconds) {
    AuthorLog log = history.logs.find(author);
    boolean continues = log != null && history.lastDeletedBeside(log, target);
    CausalStamp stamp = stampIfDue(author, log, steps, epochSeconds, continues);
    var delete = new Edit.Delete(author, log == null ? 0 : log.count(), stamp, target, false);
    history.append(log == null ? history.logs.findOrAdd(author) : log, delete);
    return delete;
  }

  private List<Edit> deleteAll(Author author, List<IdRange> targets, long epochSeconds) {
    long steps = targets.stream().mapToLong(IdRange::length).sum();
    checkArgument(history.count(author) + steps <= Id.MAX_STEPS, "a step number is out of range");
    var edits = new ArrayList<Edit>(targets.size());
    edits.add(deleteFirst(author, targets.getFirst(), (int) steps, epochSeconds));
    for (IdRange target : targets.subList(1, targets.size())) {
      edits.add(new Edit.Delete(author, edits.getLast().end(), null, target, false));
      history.append(edits.getLast());
    }
    return edits;
  }

  private interface SlotsVisitor {
    void visit(AuthorLog log, int from, int to);
  }

  private void forEachVisible(Section section, int from, int to, SlotsVisitor visitor) {
    if (from == to) {
      return;
    }
    PieceTree pieces = order.pieces();
    long key = pieces.keyAt(pieces.start(section) + from);
    int place = pieces.find(key);
    for (int rest = to - from; ; ) {
      int count = Math.min(rest, (int) (Piece.last(pieces.piece(place)) - key) + 1);
      visitor.visit(history.logs.get(Piece.author(key)), Piece.slot(key), Piece.slot(key) + count);
      rest -= count;
      if (rest == 0) {
        return;
      }
      place = pieces.nextVisible(place);
      key = Piece.first(pieces.piece(place));
    }
  }

  private void checkRange(int from, int to) {
    checkRange(Section.BODY, from, to);
  }

  private void checkRange(Section section, int from, int to) {
    int length = length(section);
    if (from < 0 || from > to || to > length) {
      String range = from == to ? "position " + from : "the range from " + from + " to " + to;
      throw new IllegalArgumentException(range + " is outside a text of length " + length);
    }
  }
}
