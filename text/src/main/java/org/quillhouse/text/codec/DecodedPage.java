package org.quillhouse.text.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;

/// A standalone batch, read into rows of numbers. That is half of the work of loading it, and needs
/// no history, so any thread may do it ahead of time. Then it is for one thread.
///
/// Nearly all of a typed story's edits are *plain*: text beside a character, or a delete. No object
/// is made for those, but for a text that is not ASCII. Authors are named by their place in the
/// batch's table.
///
/// A malformed batch has the rows before the fault, and [#checkEnd] throws.
public final class DecodedPage {
  /// The kind of a row that is not plain. The others are those of [EditHeader].
  public static final int OTHER = -1;

  public static final int UNSTAMPED = -1;

  private static final int KIND = 0;
  private static final int AUTHOR = 1;
  private static final int NUMBER = 2;
  private static final int SIZE = 3;
  private static final int TARGET_AUTHOR = 4;
  private static final int TARGET_STEP = 5;
  private static final int STAMP = 6;

  /// Where its ASCII text is, or the complement of its place in `wideTexts`. For a row that is not
  /// plain, it is its place in `others`.
  private static final int CONTENT = 7;

  private static final int STRIDE = 8;

  // A stamp is its time in two halves, these two, and then pairs of an author and a step.
  private static final int TRANSACTION_STEPS = 2;
  private static final int SAW_COUNT = 3;
  private static final int SAW = 4;

  private static final int[] NONE = {};

  /// The memory of one page after another. A page is of no use once the next has its buffers.
  public static final class Buffers {
    private int[] rows = NONE;
    private int[] stamps = NONE;
  }

  private final byte[] batch;

  private final List<Edit> others = new ArrayList<>(0);
  private final List<String> wideTexts = new ArrayList<>(0);
  private final List<Author> authors = new ArrayList<>();
  private final Integer[] writerPlaces;
  private final Author[] writers;
  private byte[] text = {};
  private int[] rows;
  private int size;
  private int[] stamps;
  private int stampInts;

  /// By place in the table, how far the rows take each author.
  private int[] ends = NONE;

  /// By the same place, where each author's last transaction ends, and what its rows weigh.
  private int[] transactionEnds = NONE;

  private int[] weights = NONE;

  private @Nullable MalformedException fault;

  public DecodedPage(byte[] batch, int maxWeight) {
    this(batch, maxWeight, new Buffers());
  }

  public DecodedPage(byte[] batch, int maxWeight, Buffers buffers) {
    this.batch = batch;
    rows = buffers.rows;
    stamps = buffers.stamps;

    try {
      Batch.decode(batch, new AuthorTable(), maxWeight, this::take);
    } catch (MalformedException e) {
      fault = e;
    }
    buffers.rows = rows;
    buffers.stamps = stamps;
    writerPlaces =
        IntStream.range(0, ends.length)
            .filter(place -> ends[place] > 0)
            .boxed()
            .sorted(Comparator.comparing(authors::get))
            .toArray(Integer[]::new);
    writers = Arrays.stream(writerPlaces).map(authors::get).toArray(Author[]::new);
  }

  /// @throws MalformedException if more than these rows should have been there
  public void checkEnd() {
    if (fault != null) {
      throw fault;
    }
  }

  public int size() {
    return size;
  }

  public List<Author> authors() {
    return Collections.unmodifiableList(authors);
  }

  /// The authors of the rows, in their order. The caller must not change the array.
  public Author[] writers() {
    return writers;
  }

  /// How far the rows take one of the [#writers].
  public int endOfWriter(int index) {
    return ends[writerPlaces[index]];
  }

  /// The sum of [Edit#weight] over the rows of one of the [#writers].
  public int weightOfWriter(int index) {
    return weights[writerPlaces[index]];
  }

  /// Whether every transaction that begins here ends here.
  public boolean finishesItsTransactions() {
    return Arrays.stream(writerPlaces).allMatch(place -> transactionEnds[place] <= ends[place]);
  }

  /// The rows that are not plain, in their order.
  public List<Edit> others() {
    return Collections.unmodifiableList(others);
  }

  public int kind(int row) {
    return rows[row * STRIDE + KIND];
  }

  public boolean isDelete(int row) {
    return kind(row) == EditHeader.DELETE_FORWARD || kind(row) == EditHeader.DELETE_BACKWARD;
  }

  public int author(int row) {
    return rows[row * STRIDE + AUTHOR];
  }

  public int number(int row) {
    return rows[row * STRIDE + NUMBER];
  }

  /// How many steps it takes.
  public int length(int row) {
    return rows[row * STRIDE + SIZE];
  }

  public int targetAuthor(int row) {
    return rows[row * STRIDE + TARGET_AUTHOR];
  }

  /// An insert's parent, or the highest step that a delete aims at.
  public int targetStep(int row) {
    return rows[row * STRIDE + TARGET_STEP];
  }

  /// The array in which every plain insert's text is, but for a [#wideText].
  public byte[] text() {
    return text;
  }

  public int textOffset(int row) {
    return rows[row * STRIDE + CONTENT];
  }

  /// A plain insert's text, or null if that is ASCII.
  public @Nullable String wideText(int row) {
    return textOffset(row) < 0 ? wideTexts.get(~textOffset(row)) : null;
  }

  /// What the next methods take, or [#UNSTAMPED].
  public int stamp(int row) {
    return rows[row * STRIDE + STAMP];
  }

  public long epochSeconds(int stamp) {
    return ((long) stamps[stamp] << Integer.SIZE) | Integer.toUnsignedLong(stamps[stamp + 1]);
  }

  public int transactionSteps(int stamp) {
    return stamps[stamp + TRANSACTION_STEPS];
  }

  public int sawCount(int stamp) {
    return stamps[stamp + SAW_COUNT];
  }

  public int sawAuthor(int stamp, int index) {
    return stamps[stamp + SAW + 2 * index];
  }

  public int sawStep(int stamp, int index) {
    return stamps[stamp + SAW + 2 * index + 1];
  }

  /// Any row as an object.
  public Edit edit(int row) {
    if (kind(row) == OTHER) {
      return others.get(rows[row * STRIDE + CONTENT]);
    }
    Author by = authors.get(author(row));
    Author owner = authors.get(targetAuthor(row));
    int to = targetStep(row) + 1;
    CausalStamp stamp = stamp(row) == UNSTAMPED ? null : stampAt(stamp(row));
    if (isDelete(row)) {
      var target = new IdRange(owner, to - length(row), to);
      return new Edit.Delete(
          by, number(row), stamp, target, kind(row) == EditHeader.DELETE_BACKWARD);
    }
    Side side = kind(row) == EditHeader.LEFT_OF ? Side.LEFT : Side.RIGHT;
    String wide = wideText(row);
    String typed = wide != null ? wide : ByteReader.asciiAt(text, textOffset(row), length(row));
    return new Edit.Insert(by, number(row), stamp, new Id(owner, to - 1), side, typed);
  }

  /// What [Batch#decode] gives.
  public List<Edit> edits() {
    checkEnd();
    var edits = new ArrayList<Edit>(size);
    for (int row = 0; row < size; row++) {
      edits.add(edit(row));
    }
    return edits;
  }

  private CausalStamp stampAt(int stamp) {
    var seen = new Id[sawCount(stamp)];
    Arrays.setAll(seen, i -> new Id(authors.get(sawAuthor(stamp, i)), sawStep(stamp, i)));
    return new CausalStamp(epochSeconds(stamp), List.of(seen), transactionSteps(stamp));
  }

  private int take(EditReader in) {
    if (size == 0) {
      text = in.textBytes();
      int ints = Math.min(Batch.countOf(batch), in.mostEditsLeft() + 1) * STRIDE;
      rows = ints > rows.length ? new int[ints + rows.length / 8] : rows;
    }
    int at = size * STRIDE;
    int weight;
    int transactionSteps;
    int length = lengthIfPlain(in);
    if (length > 0) {
      rows[at + KIND] = in.kind();
      rows[at + TARGET_AUTHOR] = in.targetAuthor();
      rows[at + TARGET_STEP] = in.targetStep();
      rows[at + STAMP] = in.stamped() ? keepStamp(in, length) : UNSTAMPED;
      transactionSteps = in.stamped() ? in.transactionSteps(length) : 0;
      weight = Edit.BASE_WEIGHT + (in.stamped() ? CausalStamp.weigh(in.sawCount()) : 0);
      if (isDelete(in) || in.hasAsciiText()) {
        rows[at + CONTENT] = in.passPlain(isDelete(in) ? 0 : length);
        weight += isDelete(in) ? Edit.DELETE_WEIGHT : length;
      } else {
        rows[at + CONTENT] = ~wideTexts.size();
        wideTexts.add(in.passWide(length));
        weight += wideTexts.getLast().length();
      }
    } else {
      Edit edit = in.edit();
      length = edit.length();
      transactionSteps = edit.transactionSteps();
      rows[at + KIND] = OTHER;
      rows[at + CONTENT] = others.size();
      others.add(edit);
      weight = edit.weight();
    }
    rows[at + AUTHOR] = in.author();
    rows[at + NUMBER] = in.number();
    rows[at + SIZE] = length;
    count(in.author(), in.number() + length, in.number() + transactionSteps, weight);
    while (authors.size() < in.table().size()) {
      authors.add(in.table().get(authors.size()));
    }
    size++;
    return weight;
  }

  private void count(int place, int end, int transactionEnd, int weight) {
    if (place >= ends.length) {
      ends = Arrays.copyOf(ends, 2 * place + 2);
      transactionEnds = Arrays.copyOf(transactionEnds, ends.length);
      weights = Arrays.copyOf(weights, ends.length);
    }
    ends[place] = Math.max(ends[place], end);
    transactionEnds[place] = Math.max(transactionEnds[place], transactionEnd);
    weights[place] += weight;
  }

  /// The edit's steps, or 0 if it is not plain. If it is, [EditReader#edit] would have refused
  /// nothing but a text that is not UTF-8.
  private static int lengthIfPlain(EditReader in) {
    if (in.kind() == EditHeader.AT_ROOT || in.kind() >= EditHeader.FIELD) {
      return 0;
    }
    int length = isDelete(in) ? in.size() : in.characters();
    int targetEnd = in.targetAuthor() == in.author() ? in.number() : Id.MAX_STEPS;
    boolean isPlain =
        length <= Id.MAX_STEPS - in.number()
            && 0 <= in.targetStep()
            && in.targetStep() < targetEnd
            && (!isDelete(in) || length <= in.targetStep() + 1)
            && (!in.stamped() || hasPlainStamp(in, length));
    return isPlain ? length : 0;
  }

  private static boolean isDelete(EditReader in) {
    return in.kind() == EditHeader.DELETE_FORWARD || in.kind() == EditHeader.DELETE_BACKWARD;
  }

  private static boolean hasPlainStamp(EditReader in, int length) {
    int steps = in.transactionSteps(length);
    boolean isPlain =
        CausalStamp.isInRange(in.epochSeconds())
            && in.sawCount() <= CausalStamp.MAX_SAW
            && steps != 1
            && steps <= Id.MAX_STEPS - in.number();
    for (int i = 0; i < in.sawCount(); i++) {
      isPlain &= in.sawAuthor(i) != in.author() && in.sawStep(i) < Id.MAX_STEPS;
    }
    return isPlain;
  }

  private int keepStamp(EditReader in, int length) {
    int stamp = stampInts;
    stampInts += SAW + 2 * in.sawCount();
    if (stampInts > stamps.length) {
      stamps = Arrays.copyOf(stamps, 2 * stampInts);
    }
    stamps[stamp] = (int) (in.epochSeconds() >>> Integer.SIZE);
    stamps[stamp + 1] = (int) in.epochSeconds();
    stamps[stamp + TRANSACTION_STEPS] = in.transactionSteps(length);
    stamps[stamp + SAW_COUNT] = in.sawCount();
    for (int i = 0; i < in.sawCount(); i++) {
      stamps[stamp + SAW + 2 * i] = in.sawAuthor(i);
      stamps[stamp + SAW + 2 * i + 1] = in.sawStep(i);
    }
    return stamp;
  }
}
