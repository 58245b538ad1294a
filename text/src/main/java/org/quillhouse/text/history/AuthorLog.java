package org.quillhouse.text.history;

import java.util.Arrays;
import org.quillhouse.text.edit.Author;

/// One author's steps, packed as *spans*: steps that could have been a single edit.
///
/// A span is five ints and the characters are bytes, so there is no object for an edit, let alone
/// for a character. Other authors are named by their index in the [History] that owns this log.
public final class AuthorLog {
  /// The target author of a span at a root, or of one with no target.
  public static final int NOBODY = -1;

  /// What a span does to its target. Later steps of an insert each follow the one before.
  public enum Kind {
    INSERT_RIGHT,
    INSERT_LEFT,
    DELETE_FORWARD,
    DELETE_BACKWARD,
    /// An edit that is not text. Its target step is its place in the history's [NonTextEdits].
    NON_TEXT
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int LAST_INSERT = Kind.INSERT_LEFT.ordinal();
  private static final int KIND_BITS = 3;
  private static final int OBJECTS_BYTES = 400;
  private static final int CHUNK_BITS = 7;
  private static final int CHUNK_SPANS = 1 << CHUNK_BITS;
  private static final int[][] NO_CHUNKS = {};

  private static final int START = 0;
  private static final int TARGET_AUTHOR_AND_KIND = 1;
  private static final int TARGET_STEP = 2;
  private static final int ARRIVAL = 3;
  private static final int BURST = 4;
  private static final int STRIDE = 5;

  public final Author author;
  public final int index;
  public final CharacterSlots slots;
  public final Characters characters;

  private int count;

  /// The spans lie in chunks, so that a log that grows copies none of them. A full one never
  /// changes.
  private int[][] fullChunks = NO_CHUNKS;

  private int fullCount;
  private int[] lastChunk = new int[STRIDE];
  private int spanCount;

  /// What this author's stamps and non-text edits take in memory. They are kept elsewhere.
  private long bytesElsewhere;

  AuthorLog(Author author, int index) {
    this.author = author;
    this.index = index;
    slots = new CharacterSlots();
    characters = new Characters();
  }

  /// The first `count` steps of `log`, in its own arrays. Nothing may be added to this one. What is
  /// added to `log` changes none of these steps, so another thread may read them meanwhile.
  AuthorLog(AuthorLog log, int count) {
    author = log.author;
    index = log.index;
    slots = new CharacterSlots(log.slots);
    characters = new Characters(log.characters);
    this.count = count;
    fullChunks = log.fullChunks;
    fullCount = log.fullCount;
    lastChunk = log.lastChunk;
    spanCount = count == 0 ? 0 : log.spanOf(count - 1) + 1;
  }

  /// See [History#thaw].
  void thaw() {
    fullChunks = fullChunks.clone();
    lastChunk = lastChunk.clone();
    slots.thaw();
    characters.thaw();
    int last = spanCount - 1;
    if (last >= 0 && isDelete(last) && start(last) == count - 1) {
      // The original may have turned it since.
      setLastKind(Kind.DELETE_FORWARD);
    }
  }

  public int count() {
    return count;
  }

  public int spanCount() {
    return spanCount;
  }

  long sizeBytes() {
    return OBJECTS_BYTES
        + author.user().length()
        + characters.sizeBytes()
        + (long) Integer.BYTES * (fullCount * CHUNK_SPANS * STRIDE + lastChunk.length)
        + slots.sizeBytes()
        + bytesElsewhere;
  }

  void findOutgrown(AuthorLog original, OutgrownArrays outgrown) {
    outgrown.add(
        lastChunk,
        original.chunkOf(fullCount << CHUNK_BITS),
        (long) Integer.BYTES * lastChunk.length);
    slots.findOutgrown(original.slots, outgrown);
    characters.findOutgrown(original.characters, outgrown);
  }

  long bytesElsewhere() {
    return bytesElsewhere;
  }

  void countBytesElsewhere(long bytes) {
    bytesElsewhere += bytes;
  }

  /// Starts an empty span, which the caller extends at once.
  void open(Kind kind, int targetAuthor, int targetStep, int arrival, int burst) {
    if (spanCount == (fullCount + 1) * CHUNK_SPANS) {
      closeChunk();
    }
    int at = offsetOf(spanCount);
    if (at == lastChunk.length) {
      lastChunk =
          Arrays.copyOf(
              lastChunk, Math.min(CHUNK_SPANS * STRIDE, at + (spanCount / 4 + 2) * STRIDE));
    }
    int[] spans = lastChunk;
    spans[at + START] = count;
    spans[at + TARGET_AUTHOR_AND_KIND] = (targetAuthor << KIND_BITS) | kind.ordinal();
    spans[at + TARGET_STEP] = targetStep;
    spans[at + ARRIVAL] = arrival;
    spans[at + BURST] = burst;
    spanCount++;
  }

  void extendWithText(String text, int length) {
    characters.put(slots.add(count, length), text, length);
    count += length;
  }

  void extendWithAscii(byte[] text, int from, int length) {
    characters.put(slots.add(count, length), text, from, length);
    count += length;
  }

  private void closeChunk() {
    if (fullCount == fullChunks.length) {
      fullChunks = Arrays.copyOf(fullChunks, 2 * fullCount + 2);
    }
    fullChunks[fullCount++] = lastChunk;
    // A log never has more than a quarter of its room unused.
    lastChunk = new int[Math.min(CHUNK_SPANS, spanCount / 4) * STRIDE];
  }

  private int[] chunkOf(int span) {
    return span >>> CHUNK_BITS < fullCount ? fullChunks[span >>> CHUNK_BITS] : lastChunk;
  }

  private static int offsetOf(int span) {
    return (span & (CHUNK_SPANS - 1)) * STRIDE;
  }

  private int get(int span, int field) {
    return chunkOf(span)[offsetOf(span) + field];
  }

  void extendWithHoles(int length) {
    count += length;
  }

  /// A delete of one character has no direction until a second follows it.
  void turnLastSpanBackward() {
    setLastKind(Kind.DELETE_BACKWARD);
  }

  private void setLastKind(Kind kind) {
    int span = spanCount - 1;
    lastChunk[offsetOf(span) + TARGET_AUTHOR_AND_KIND] =
        (targetAuthor(span) << KIND_BITS) | kind.ordinal();
  }

  public boolean isCharacter(int step) {
    return 0 <= step && slots.isCharacter(step);
  }

  boolean areCharacters(int from, int to) {
    return slots.areCharacters(from, to);
  }

  /// The [Piece] key of the character that `step` inserted.
  public long key(int step) {
    return Piece.key(index, slots.slotOf(step));
  }

  /// The step that inserted the character with `key`, which must be this author's.
  public int step(long key) {
    return slots.stepOf(Piece.slot(key));
  }

  /// What the steps from `from` up to `to` inserted. They must all be characters.
  public String text(int from, int to) {
    int slot = slots.slotOf(from);
    return characters.text(slot, slot + to - from);
  }

  /// The span that holds `step`, in O(log spans after it), since most steps asked about are recent.
  public int spanOf(int step) {
    int high = spanCount;
    int low = high - 1;
    for (int leap = 1; low > 0 && start(low) > step; leap *= 2) {
      high = low;
      low = Math.max(0, low - leap);
    }
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (start(middle) <= step) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public int start(int span) {
    return get(span, START);
  }

  public int end(int span) {
    return span + 1 == spanCount ? count : start(span + 1);
  }

  public Kind kind(int span) {
    return KINDS[kindOrdinal(span)];
  }

  private int kindOrdinal(int span) {
    return get(span, TARGET_AUTHOR_AND_KIND) & ((1 << KIND_BITS) - 1);
  }

  public boolean isInsert(int span) {
    return kindOrdinal(span) <= LAST_INSERT;
  }

  public boolean isDelete(int span) {
    return kind(span) == Kind.DELETE_FORWARD || kind(span) == Kind.DELETE_BACKWARD;
  }

  public int targetAuthor(int span) {
    return get(span, TARGET_AUTHOR_AND_KIND) >> KIND_BITS;
  }

  /// What the span's first step refers to. At a root, it is the number of the `Section`.
  public int targetStep(int span) {
    return get(span, TARGET_STEP);
  }

  /// The lowest step that a delete span's steps from `from` up to `to` delete.
  public int lowestDeleted(int span, int from, int to) {
    return kind(span) == Kind.DELETE_FORWARD
        ? targetStep(span) + (from - start(span))
        : targetStep(span) - (to - 1 - start(span));
  }

  /// The span's place among all of the story's spans. Whatever it refers to came earlier.
  public int arrival(int span) {
    return get(span, ARRIVAL);
  }

  /// The burst that the span is part of, as [CausalIndex] names it.
  public int burst(int span) {
    return get(span, BURST);
  }

  /// The span that opens `burst`, which must be this author's. Bursts rise from span to span.
  int firstSpanOf(int burst) {
    int low = 0;
    for (int high = spanCount - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (burst(middle) < burst) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int lastBurst() {
    return spanCount == 0 ? CausalIndex.NONE : burst(spanCount - 1);
  }

  public boolean opensBurst(int span) {
    return burst(span) != (span == 0 ? CausalIndex.NONE : burst(span - 1));
  }
}
