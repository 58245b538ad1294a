package org.quillhouse.cli.delivery;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quillhouse.node.delivery.DeliveryProgress.Checkpoint;
import org.quillhouse.node.signoff.FeedRoutes.Push;

/// Moves one customer's checkpoint along the pages that it has read, as far as it has taken nearly
/// all of their items. So a successor does not begin a backlog anew. For one thread at a time.
final class Checkpoints {
  /// A checkpoint names no more.
  private static final int MOST_OWED = 8;

  private final Predicate<Push> isOwed;
  private final Deque<Checkpoint> pages = new ArrayDeque<>();
  private Optional<Checkpoint> latest = Optional.empty();

  Checkpoints(Predicate<Push> isOwed) {
    this.isOwed = isOwed;
  }

  /// @param page the place after a page, and that page's items
  void add(Checkpoint page) {
    latest();
    pages.removeIf(it -> it.owed().stream().noneMatch(isOwed));
    pages.add(page);
  }

  Optional<Checkpoint> latest() {
    latest = latest.map(this::withAllOwed);
    while (!pages.isEmpty() && withAllOwed(pages.getFirst()).owed().size() <= MOST_OWED) {
      latest = Optional.of(withAllOwed(pages.remove()));
    }
    return latest;
  }

  private Checkpoint withAllOwed(Checkpoint page) {
    return new Checkpoint(
        page.place(),
        Stream.concat(latest.stream(), Stream.of(page))
            .flatMap(it -> it.owed().stream())
            .filter(isOwed)
            .distinct()
            .toList());
  }
}
