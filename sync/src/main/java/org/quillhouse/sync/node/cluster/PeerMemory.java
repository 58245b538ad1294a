package org.quillhouse.sync.node.cluster;

import java.util.Optional;
import java.util.function.Consumer;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ValueCodecs;

/// How far this node remembers one peer's disk to have got, by which that peer can detect a
/// rollback (R11). Heartbeats are stored within a second. A new incarnation is stored at once and
/// then passed on (R15), and a note for a witness is stored before it is answered (R18). For the
/// node's thread.
public final class PeerMemory {
  private final String peer;
  private final GroupCommit commit;
  private final Cluster cluster;
  private DiskProgress remembered = DiskProgress.NONE;
  private DiskProgress stored = DiskProgress.NONE;
  private long durableIncarnation;

  /// Whether this memory goes back, without a gap, to a time when the peer's disk was known to be
  /// current. Otherwise it may have begun with a snapshot.
  private boolean isWhole;

  PeerMemory(String peer, GroupCommit commit, Cluster cluster) {
    this.peer = peer;
    this.commit = commit;
    this.cluster = cluster;
  }

  public DiskProgress remembered() {
    return remembered;
  }

  public void onNote(ClusterRequest.Note note, Consumer<Reply> asker) {
    remember(note.progress());
    store();
    if (note.isVerified() && !isWhole) {
      isWhole = true;
      commit.add(DiskLayout.put(DiskLayout.fact(Fact.WITNESS_OF, peer), _ -> {}));
    }
    commit.after(() -> asker.accept(new ClusterReply.Noted(note.progress(), isWhole)));
  }

  /// Tells the peer which of its incarnations is on this disk. The peer relies on that, so a
  /// snapshot of this disk must not be able to take it back unnoticed (R18).
  public void confirmIncarnation(Consumer<Reply> toPeer) {
    latestIncarnation()
        .ifPresent(news ->
            cluster
                .witnesses()
                .after(cluster.shards().homesBeside(peer), () -> toPeer.accept(news)));
  }

  void restore(DiskProgress progress, boolean isWholeOnDisk) {
    remembered = progress;
    stored = progress;
    durableIncarnation = progress.incarnation();
    isWhole = isWholeOnDisk;
  }

  Optional<ClusterReply.Started> latestIncarnation() {
    return durableIncarnation == 0
        ? Optional.empty()
        : Optional.of(new ClusterReply.Started(peer, durableIncarnation));
  }

  void remember(DiskProgress progress) {
    if (progress.compareTo(remembered) > 0) {
      remembered = progress;
    }
    if (remembered.incarnation() != stored.incarnation()) {
      stored = remembered;
      commit.addCounted(toDisk());
      var news = new ClusterReply.Started(peer, stored.incarnation());
      commit.after(() -> {
        durableIncarnation = news.incarnation();
        cluster.owner().tellNodes(node -> !node.equals(peer), news);
        confirmIncarnation(reply -> cluster.owner().tellNodes(peer::equals, reply));
      });
    }
  }

  void store() {
    if (!remembered.equals(stored)) {
      stored = remembered;
      commit.add(toDisk());
    }
  }

  /// This node's own disk has gone back, and may have lost a note. Returns whether that is news.
  boolean onGap() {
    boolean wasWhole = isWhole;
    if (wasWhole) {
      isWhole = false;
      commit.add(new Disk.Delete(DiskLayout.fact(Fact.WITNESS_OF, peer)));
    }
    return wasWhole;
  }

  private Disk.Put toDisk() {
    return DiskLayout.put(
        DiskLayout.fact(Fact.PEER_PROGRESS, peer), out -> ValueCodecs.writeProgress(out, stored));
  }
}
