package org.quillhouse.text.codec;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;

/// Reads the edits of one batch, as the mirror of [EditWriter].
///
/// It is a cursor. `advance` reads an edit as numbers, with authors by their place in the table,
/// and `edit` makes objects of those for a caller who needs them. What the edits' own constructors
/// refuse comes out as `IllegalArgumentException`, which [Batch] translates.
public final class EditReader {
  private static final int[] NOTHING_SEEN = {};
  private static final int LEAST_AUTHOR_BYTES = 10;

  private final Columns<ByteReader> in;
  private AuthorTable table;
  private final DeltaBases next;
  private int lastStamper = -1;
  private int head;

  // The present edit.
  private int author = -1;
  private int number;
  private int kind;
  private boolean stamped;
  private long epochSeconds;

  /// Pairs of an author and a step, as many as `sawCount`.
  private int[] saw = NOTHING_SEEN;

  private int sawCount;

  /// The stamp's first byte, and the size of its transaction if that is spelled out.
  private int shape;

  private int countedSteps;

  /// An insert's parent, or the highest step that a delete aims at. At a root, `targetStep` is the
  /// number of the section.
  private int targetAuthor;

  private int targetStep;

  /// The bytes of an insert's text, or the length of a delete.
  private int size;

  EditReader(Columns<ByteReader> in, AuthorTable table) {
    this.in = in;
    this.table = table;
    boolean isPacked = in.newAuthors() != in.heads();
    next = new DeltaBases(isPacked ? in.newAuthors().remaining() / LEAST_AUTHOR_BYTES : 0);
  }

  /// Forgets the last batch.
  void restart(AuthorTable nextTable) {
    table = nextTable;
    next.clear();
    lastStamper = -1;
    author = -1;
    epochSeconds = 0;
  }

  public AuthorTable table() {
    return table;
  }

  public int author() {
    return author;
  }

  public int number() {
    return number;
  }

  public int kind() {
    return kind;
  }

  public boolean stamped() {
    return stamped;
  }

  public long epochSeconds() {
    return epochSeconds;
  }

  public int sawCount() {
    return sawCount;
  }

  public int targetAuthor() {
    return targetAuthor;
  }

  public int targetStep() {
    return targetStep;
  }

  public int size() {
    return size;
  }

  /// The author of the `index`th step that the stamp names.
  public int sawAuthor(int index) {
    return saw[2 * index];
  }

  public int sawStep(int index) {
    return saw[2 * index + 1];
  }

  /// Moves to the next edit. The caller then takes its `edit`, or passes it.
  void advance() {
    head = in.heads().readByte();
    if ((head & EditHeader.SAME_AUTHOR) == 0) {
      author = readAuthor(in.authors());
    }
    checkArgument(author >= 0, "the first edit has no author");
    number = (head & EditHeader.NEXT_NUMBER) != 0 ? next.get(author) : in.numbers().readInt();
    stamped = (head & EditHeader.STAMPED) != 0;
    if (stamped) {
      readStamp();
    }
    kind = head & EditHeader.KIND;
    if (kind == EditHeader.FIELD || kind == EditHeader.SIGN_OFF) {
      return;
    }
    if (kind == EditHeader.CONTINUE) {
      targetAuthor = author;
      targetStep = number - 1;
    } else if (kind == EditHeader.AT_ROOT) {
      readRoot(head);
    } else {
      readTarget();
    }
    size = (head & EditHeader.SIZE_ONE) != 0 ? 1 : in.sizes().readInt();
  }

  public Edit edit() {
    Author by = table.get(author);
    Edit edit =
        switch (kind) {
          case EditHeader.FIELD -> {
            String first = in.text().readString();
            CausalStamp stamp = stamp(1);
            yield (head & EditHeader.ANNOTATION) != 0
                ? new Edit.Annotation(by, number, stamp, (head & EditHeader.PRIVILEGED) != 0, first)
                : new Edit.Field(by, number, stamp, first, in.text().readString());
          }
          case EditHeader.SIGN_OFF ->
              new Edit.SignOff(by, number, stamp(1), in.text().readString());
          case EditHeader.DELETE_FORWARD, EditHeader.DELETE_BACKWARD -> {
            int to = targetStep + 1;
            var target = new IdRange(table.get(targetAuthor), to - size, to);
            yield new Edit.Delete(
                by, number, stamp(size), target, kind == EditHeader.DELETE_BACKWARD);
          }
          default -> {
            Id parent =
                kind == EditHeader.AT_ROOT ? null : new Id(table.get(targetAuthor), targetStep);
            Side side = kind == EditHeader.LEFT_OF ? Side.LEFT : Side.RIGHT;
            Section root = parent == null ? Section.numbered(targetStep) : null;
            String text = in.text().readUtf8(size);
            CausalStamp stamp = stamp(text.codePointCount(0, text.length()));
            yield new Edit.Insert(by, number, stamp, parent, root, side, text);
          }
        };
    next.set(author, edit.end());
    return edit;
  }

  /// Whether an insert's text is all there, and takes a byte for each character.
  public boolean hasAsciiText() {
    return in.text().isAsciiFor(size);
  }

  /// Passes a delete or an ASCII insert, and returns where in [#textBytes] its text is.
  int passPlain(int textBytes) {
    next.set(author, number + size);
    return in.text().skip(textBytes);
  }

  /// How many steps an insert takes, if its text is well formed.
  int characters() {
    return in.text().charactersIn(size);
  }

  /// Passes any other insert, of so many [#characters], and returns its text.
  String passWide(int characters) {
    String text = in.text().readUtf8(size);
    next.set(author, number + characters);
    return text;
  }

  byte[] textBytes() {
    return in.text().array();
  }

  /// Each takes a byte for its head.
  int mostEditsLeft() {
    return in.heads().remaining();
  }

  /// Passes a delete or an ASCII insert that ends within its author's first `count` steps, and says
  /// whether this edit is one.
  boolean skipIfWithin(int count) {
    boolean deletes = kind == EditHeader.DELETE_FORWARD || kind == EditHeader.DELETE_BACKWARD;
    if (kind == EditHeader.FIELD
        || kind == EditHeader.SIGN_OFF
        || (long) number + size > count
        || !(deletes || hasAsciiText())) {
      return false;
    }
    passPlain(deletes ? 0 : size);
    return true;
  }

  /// The size of the transaction that a stamped edit of `editSteps` begins, or 0.
  public int transactionSteps(int editSteps) {
    return (shape & EditHeader.EDIT_IS_TRANSACTION) != 0 ? editSteps : countedSteps;
  }

  private @Nullable CausalStamp stamp(int editSteps) {
    if (!stamped) {
      return null;
    }
    var seen = new Id[sawCount];
    for (int i = 0; i < sawCount; i++) {
      seen[i] = new Id(table.get(saw[2 * i]), saw[2 * i + 1]);
    }
    return new CausalStamp(epochSeconds, List.of(seen), transactionSteps(editSteps));
  }

  private void readStamp() {
    epochSeconds += in.times().readSigned();
    shape = in.sawAuthors().readByte();
    countedSteps = 0;
    if ((shape & EditHeader.COUNTED_TRANSACTION) != 0) {
      countedSteps = in.sizes().readInt();
      checkArgument(
          countedSteps > 0 && (shape & EditHeader.EDIT_IS_TRANSACTION) == 0,
          "a transaction has no one size");
    }
    sawCount = (shape & EditHeader.SAW_COUNT) / 2;
    if (saw.length < 2 * sawCount) {
      saw = new int[2 * sawCount];
    }
    for (int i = 0; i < sawCount; i++) {
      int owner =
          i == 0 && (shape & EditHeader.FOLLOWS_LAST_STAMP) != 0
              ? lastStamper
              : readAuthor(in.sawAuthors());
      checkArgument(owner >= 0, "the first stamp follows another");
      saw[2 * i] = owner;
      saw[2 * i + 1] = readStep(in.sawSteps(), owner);
    }
    lastStamper = author;
  }

  private void readRoot(int head) {
    boolean isBody = (head & EditHeader.OTHER_ROOT) == 0;
    targetStep = isBody ? 0 : in.targetSteps().readInt();
    checkArgument(isBody || targetStep > 0, "the body is named as another section");
  }

  private void readTarget() {
    if ((head & EditHeader.OWN_TARGET) != 0) {
      targetAuthor = author;
      targetStep = number - 1 - in.targetSteps().readInt();
    } else {
      targetAuthor = readAuthor(in.targetAuthors());
      targetStep = readStep(in.targetSteps(), targetAuthor);
    }
  }

  private int readAuthor(ByteReader column) {
    int place = column.readInt();
    checkArgument(place <= table.size(), "an author is not in the table");
    if (place == table.size()) {
      table.add(in.newAuthors().readAuthor());
    }
    return place;
  }

  private int readStep(ByteReader column, int owner) {
    int ownersNext = next.get(owner);
    int value = column.readInt();
    return value < ownersNext ? ownersNext - 1 - value : value;
  }
}
