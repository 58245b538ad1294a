package org.quillhouse.node.signoff.feed;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.edit.Edit;

/// Reads a row of internal stories in order, with the next few reads under way, so that a long row
/// does not take the sum of their round trips. For one thread, but its loader is called on many.
final class ReadAhead implements AutoCloseable {
  private static final int READS_AT_ONCE = 32;

  /// A heavier story is not kept until its turn, but read again then. A full volume is lighter,
  /// unless its entries are very long.
  private static final int MAX_KEPT_WEIGHT = 300 << 10;

  /// @param edits empty if the loader gave up
  record Read(String story, Optional<List<Edit.SignOff>> edits) {}

  private record UnderWay(String story, Forked<Optional<Read>> unlessHeavy) {}

  private final Iterator<String> stories;
  private final FeedRepair.Loader loader;
  private final Queue<UnderWay> underWay = new ArrayDeque<>();

  ReadAhead(Iterator<String> stories, FeedRepair.Loader loader) {
    this.stories = stories;
    this.loader = loader;
  }

  /// One that never gives up.
  static ReadAhead of(Iterator<String> stories, StatementStore store) {
    return new ReadAhead(stories, story -> Optional.of(store.read(story)));
  }

  boolean hasNext() {
    return !underWay.isEmpty() || stories.hasNext();
  }

  Read next() throws InterruptedException, CoreBusyException {
    while (underWay.size() < READS_AT_ONCE && stories.hasNext()) {
      String story = stories.next();
      underWay.add(new UnderWay(story, new Forked<>(() -> readUnlessHeavy(story))));
    }
    UnderWay first = underWay.remove();
    Optional<Read> light = first.unlessHeavy().join();
    return light.isPresent() ? light.get() : new Read(first.story(), loader.load(first.story()));
  }

  @Override
  public void close() {
    underWay.forEach(it -> it.unlessHeavy().cancel());
  }

  private Optional<Read> readUnlessHeavy(String story)
      throws InterruptedException, CoreBusyException {
    Optional<List<Edit.SignOff>> edits = loader.load(story);
    long weight = edits.orElse(List.of()).stream().mapToLong(Edit::weight).sum();
    return weight > MAX_KEPT_WEIGHT ? Optional.empty() : Optional.of(new Read(story, edits));
  }
}
