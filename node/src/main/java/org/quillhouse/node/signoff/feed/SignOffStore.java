package org.quillhouse.node.signoff.feed;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.sync.node.replica.HeapBudget;

/// What the wire needs of the cluster, besides its internal stories.
public interface SignOffStore extends StatementStore {
  /// Counts this many characters, and a new story, among the user's daily writes. Throws 503 if the
  /// user is past a limit on those.
  void chargeStory(String user, int characters) throws InterruptedException, CoreBusyException;

  /// The names of each story's homes. They are those of its ledger too.
  Map<String, Set<String>> homesOf(Set<String> stories)
      throws InterruptedException, CoreBusyException;

  /// Whether two of the story's homes have lately answered this node, and no read has just timed
  /// out there.
  boolean isInReach(String story) throws InterruptedException, CoreBusyException;

  /// Whether all three have. Two can be read, and yet save nothing for want of witnesses.
  boolean hasAllHomesInReach(String story) throws InterruptedException, CoreBusyException;

  /// One for each set of three nodes that are the homes of some shard.
  List<String> emptyStoryOnEachSetOfHomes() throws InterruptedException, CoreBusyException;

  HeapBudget heapBudget();

  /// Returns once two of its homes know that this spare lane is in use.
  void openLane(int number) throws InterruptedException, CoreBusyException;

  /// The spare lanes that this node has heard of.
  Set<Integer> openLanes();

  /// The latest rebuild that may have given up some of the story's shard.
  Rebuilds.Loss lastLossOf(String story);

  /// The latest loss in any shard, while the wire waits for an admin to confirm it.
  Optional<Rebuilds.Loss> unconfirmedLoss();

  /// As far as this node has heard. A ledger's homes tell it, since its whole line shares a shard.
  boolean isArchived(String story);

  /// Tells the pages that have `story` open to ask for its sign-offs again. It waits for nothing.
  void announce(String story);
}
