package org.quillhouse.node.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSession;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.ShardStatus;

/// The placements that ZooKeeper holds, as one session sees them (R13). A shard that has never
/// moved has no entry. The membership thread calls it; when nothing has changed, that costs no
/// request.
final class ZooKeeperPlacements {
  private static final String FOLDER = "/placements";

  private final ZooKeeperSession session;
  private final int[] numbers = new int[Shards.MAX_COUNT];
  private final Set<String> changedPaths = ConcurrentHashMap.newKeySet();

  ZooKeeperPlacements(ZooKeeperSession session, Runnable onChange)
      throws KeeperException, InterruptedException {
    this.session = session;
    session.tryCreate(FOLDER, "", CreateMode.PERSISTENT);
    session.watch(
        FOLDER,
        path -> {
          changedPaths.add(path);
          onChange.run();
        });
    session.children(FOLDER).forEach(shard -> changedPaths.add(FOLDER + "/" + shard));
  }

  /// The entries that are new since the last call.
  List<Placement> news() throws KeeperException, InterruptedException {
    var news = new ArrayList<Placement>();
    for (String path : List.copyOf(changedPaths)) {
      changedPaths.remove(path);
      if (!path.equals(FOLDER)) {
        session.read(path, Placement.class).ifPresent(news::add);
      }
    }
    news.forEach(placement -> numbers[placement.shard()] = placement.number());
    return news;
  }

  /// Writes `next` if the entry is `expected`, is older, or is missing. Returns what it now is.
  Placement compareAndSet(Placement expected, Placement next)
      throws KeeperException, InterruptedException {
    Placement now =
        session.update(
            FOLDER + "/" + next.shard(),
            Placement.class,
            held ->
                held.filter(it -> !it.equals(expected) && it.number() >= expected.number())
                    .orElse(next));
    numbers[now.shard()] = now.number();
    return now;
  }

  /// Writes back the placements that ZooKeeper has lost, of the shards that `self` is a home of.
  void restore(String self, List<ShardStatus> shards) throws KeeperException, InterruptedException {
    for (ShardStatus shard : shards) {
      Placement known = shard.placement();
      if (known.hasHome(self) && known.number() > Math.max(1, numbers[known.shard()])) {
        compareAndSet(known, known);
      }
    }
  }
}
