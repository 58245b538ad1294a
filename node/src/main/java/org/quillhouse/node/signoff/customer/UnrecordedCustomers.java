package org.quillhouse.node.signoff.customer;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.orders.AdminWriteQuorum;
import org.quillhouse.node.signoff.feed.FeedLanes;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.sync.Names;

/// A `wire` user with no record gets every item. This keeps what a first record needs to end that
/// safely: a mark for each user who has had everything, and the news that there are records at all.
/// For any thread but the core's.
final class UnrecordedCustomers {
  private static final String RECORDS = "customers-have-records";
  private static final GossipMap.Entry SET = new GossipMap.Entry(1, "");
  private static final Duration SPREADING_TIME = Duration.ofSeconds(2);

  private final StatementStore statements;
  private final AdminWriteQuorum quorum;
  private final Set<String> marked = ConcurrentHashMap.newKeySet();
  private final Set<String> ordered = ConcurrentHashMap.newKeySet();

  UnrecordedCustomers(StatementStore statements, AdminWriteQuorum quorum) {
    this.statements = statements;
    this.quorum = quorum;
  }

  /// Tells two homes of every shard that there may be records. A node hears what a peer knows
  /// before any reply of that peer, so none can then read an item and be unaware of it.
  void announceRecords() throws InterruptedException, CoreBusyException {
    List<List<String>> sets =
        quorum
            .core()
            .ask(() ->
                quorum.node().shards().stream()
                    .map(it -> it.placement().names())
                    .distinct()
                    .toList());
    Predicate<Set<String>> areEnough =
        holders -> sets.stream().allMatch(it -> it.stream().filter(holders::contains).count() >= 2);
    if (!areEnough.test(quorum.orders().put(Map.of(RECORDS, SET), areEnough, SPREADING_TIME))) {
      throw HttpProblem.notNow("A cluster's first customer record needs two homes of every shard.");
    }
  }

  boolean areRecordsAnnounced() {
    return quorum.orders().get(RECORDS) != null;
  }

  /// Whether this node has saved the user's mark.
  boolean hasMarked(String user) {
    return marked.contains(user);
  }

  /// The mark is a story, so that backups have it. While its homes are down it is an order.
  ///
  /// @return whether it is saved
  boolean tryMark(String user, StatementStore inReach)
      throws InterruptedException, CoreBusyException {
    String mark = markOf(user);
    ConcurrencyLimit.Work<Boolean> asStory =
        () -> {
          if (inReach.read(mark).isEmpty()) {
            inReach.enter(mark, user);
          }
          return marked.add(user);
        };
    ConcurrencyLimit.Work<Boolean> asOrder =
        () -> {
          quorum.spreadInReach(Map.of(mark, SET));
          return ordered.add(user);
        };
    return FeedLanes.unlessDown(asStory).isPresent()
        || ordered.contains(user)
        || FeedLanes.unlessDown(asOrder).isPresent();
  }

  boolean hasHadEverything(String user) throws InterruptedException, CoreBusyException {
    return !statements.read(markOf(user)).isEmpty() || quorum.orders().get(markOf(user)) != null;
  }

  private static String markOf(String user) {
    return Names.INTERNAL + "polled." + SignedText.sha256Of(user);
  }
}
