package org.quillhouse.node.search.index;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.quillhouse.node.config.Heap;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.SourceFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.text.TextSnapshot;

/// A story as the story list reads it off this node's disk.
///
/// @param datedMillis when it last changed, by its stored [ChangeTime]. If it has none, that is
///   when its latest burst began, by its author's clock.
/// @param buildBytes the memory that building all of it would take, as a measure of the work
/// @param isCut whether the text and the fields are those of only its first edits
/// @param exists false if it has only the plans of puts, so that nothing may list it
/// @param addressees see [Addressees]
record IndexInput(
    String id,
    Map<String, String> fields,
    StoryState state,
    String text,
    String fingerprint,
    Set<String> writers,
    long datedMillis,
    long buildBytes,
    boolean isCut,
    boolean exists,
    StoryAccess access,
    long readySinceMillis,
    Set<Addressee> addressees) {

  /// The largest history that the indexer builds for itself. With the usual heap, that is about 20
  /// million characters, or most of a million separately typed pieces.
  static final long MAX_BUILD_BYTES = Heap.bytes() / 6;

  /// What Lucene holds for each different word of a document, until all of it is indexed. The
  /// letters themselves are counted with the text.
  private static final int BYTES_PER_WORD = 100;

  /// The words and stems of one document of the [StoryIndex]: with the usual heap, about 450,000.
  private static final int MAX_TERMS = Math.toIntExact(MAX_BUILD_BYTES / 2 / BYTES_PER_WORD);

  static final int MAX_WORDS = MAX_TERMS / 2;

  /// A word takes at least two bytes on disk, and each of those counts as four to build. One with a
  /// stem takes twice that.
  private static final int MIN_BUILD_BYTES_PER_WORD = 8;

  /// About a million typed characters. A larger story is left to the indexer's own thread.
  private static final long MAX_SMALL_BUILD_BYTES = 4 << 20;

  /// About four million. Indexing its words takes far longer than building a story's text.
  private static final long MAX_ROW_BUILD_BYTES = 16 << 20;

  private static final int MEMORY_RETRY_MILLIS = 1_000;
  private static final int TRIES_FOR_A_COPY = 3;
  private static final int MAX_FIELD_CHARS = 300;

  /// Where a story's entries come from: the disk, or a [StoryPrefetch].
  interface Entries {
    <T> T read(String story, Function<Iterator<Disk.Entry>, T> decode);
  }

  interface User {
    void use(IndexInput story) throws IOException;
  }

  /// Waits, if need be, until `heapBudget` has room for it. That is room for its history and for
  /// the index's list of its words, so it is kept until `user` returns.
  ///
  /// A history of over `maxBuildBytes` is taken from `savedTexts` instead, or failing that is cut.
  static void read(
      String id,
      Entries disk,
      HeapBudget heapBudget,
      long maxBuildBytes,
      SavedTexts savedTexts,
      UnaryOperator<Iterator<Disk.Entry>> filter,
      User user)
      throws IOException, InterruptedException {
    StoryScan scan = disk.read(id, all -> new StoryScan(filter.apply(all), maxBuildBytes));
    for (int tries = 0; scan.isCut() && tries < TRIES_FOR_A_COPY; tries++) {
      TextSnapshot copy = savedTexts.of(id).filter(scan::isCoveredBy).orElse(null);
      if (copy != null) {
        try (var loan = new HeapLoan(heapBudget)) {
          user.use(scan.withTextOf(id, copy.borrowingFrom(bytes -> borrow(loan, copy, bytes))));
          return;
        } catch (NoRoomException _) {
          // There may be at the next try. After the last, the story is cut.
        }
      }
    }
    long bytes = bytesToIndex(scan.bytesToBuild());
    while (!heapBudget.tryBorrow(bytes)) {
      Thread.sleep(MEMORY_RETRY_MILLIS);
    }
    try {
      user.use(scan.build(id));
    } finally {
      heapBudget.giveBack(bytes);
    }
  }

  /// Never waits. Empty if the story is too large or not on the disk, or if `tryBorrow` refuses the
  /// memory to index it.
  static Optional<IndexInput> readIfSmall(
      String id,
      Entries disk,
      UnaryOperator<Iterator<Disk.Entry>> filter,
      LongPredicate tryBorrow) {
    return readIfAtMost(
        MAX_SMALL_BUILD_BYTES, id, disk, filter, bytes -> tryBorrow.test(bytesToIndex(bytes)));
  }

  /// The same for a story whose words will not be indexed.
  static Optional<IndexInput> readForRow(
      String id,
      Entries disk,
      UnaryOperator<Iterator<Disk.Entry>> filter,
      LongPredicate tryBorrow) {
    return readIfAtMost(MAX_ROW_BUILD_BYTES, id, disk, filter, tryBorrow);
  }

  private static Optional<IndexInput> readIfAtMost(
      long maxBuildBytes,
      String id,
      Entries disk,
      UnaryOperator<Iterator<Disk.Entry>> filter,
      LongPredicate tryBorrow) {
    return disk.read(id, all -> StoryScan.ifAtMost(filter.apply(all), maxBuildBytes))
        .filter(scan -> scan.bytesToBuild() > 0 && tryBorrow.test(scan.bytesToBuild()))
        .map(scan -> scan.build(id));
  }

  private static void borrow(HeapLoan loan, TextSnapshot copy, long bytesToRead) {
    if (!loan.tryGrowTo(copy.keptBytes() + bytesToIndex(bytesToRead))) {
      throw new NoRoomException();
    }
  }

  private static final class NoRoomException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /// The memory that a history of this size takes, with the index's list of its words.
  static long bytesToIndex(long buildBytes) {
    return buildBytes + Math.min(MAX_TERMS, buildBytes / MIN_BUILD_BYTES_PER_WORD) * BYTES_PER_WORD;
  }

  /// An import has no writer until somebody edits it, and meanwhile keeps its source's date.
  long changedAtMillis(ChangeTime known) {
    long millis = known.given(datedMillis);
    return writers.isEmpty()
        ? Math.min(millis, SourceFields.dateIn(fields).orElse(millis))
        : millis;
  }

  StorySummary summary(long changedAtMillis) {
    return summary(changedAtMillis, SearchTerms.excerpt(text, 0));
  }

  StorySummary summary(long changedAtMillis, String excerpt) {
    return new StorySummary(
        id,
        field("slug"),
        field("headline"),
        field("byline"),
        field("urgency"),
        state,
        excerpt,
        changedAtMillis,
        List.of(),
        0,
        List.of(),
        fingerprint,
        false,
        new Routing(
            field(DeskFields.DESK),
            field(DeskFields.ASSIGNEE),
            field(DeskFields.LANGUAGE),
            DeskFields.subjectsIn(fields),
            readySinceMillis,
            access.isRestricted(),
            field(Embargoes.FIELD)),
        List.of(),
        "");
  }

  String field(String name) {
    return SearchTerms.beginning(fields.getOrDefault(name, ""), MAX_FIELD_CHARS);
  }
}
