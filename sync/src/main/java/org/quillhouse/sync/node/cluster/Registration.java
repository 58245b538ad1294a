package org.quillhouse.sync.node.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.NewcomerStage;

/// What the old homes of one shard have said of their [NewcomerRecord]s under the present placement
/// (R13). The newest home registers each stage here before it reaches it, and learns here how far
/// an earlier disk of its own can have got. For the node's thread.
final class Registration {
  private static final int REPEAT_MILLIS = 200;

  private final Shard shard;
  private final Clock clock;
  private final Cluster cluster;
  private final Map<String, ClusterReply.Registered> answers = new HashMap<>();
  private NewcomerStage wanted = NewcomerStage.JOINED;
  private long askAtMillis;

  Registration(Shard shard, Clock clock, Cluster cluster) {
    this.shard = shard;
    this.clock = clock;
    this.cluster = cluster;
  }

  void reset() {
    answers.clear();
    wanted = NewcomerStage.JOINED;
    askAtMillis = 0;
  }

  /// Asks the old homes to record `stage`.
  void register(NewcomerStage stage) {
    if (wanted.isBefore(stage)) {
      wanted = stage;
      askAtMillis = 0;
      ask();
    }
  }

  boolean isRecordedBy(String home, NewcomerStage stage) {
    ClusterReply.Registered answer = answers.get(home);
    return answer != null && !answer.stage().isBefore(stage);
  }

  boolean isCleared(String home) {
    ClusterReply.Registered answer = answers.get(home);
    return answer != null && answer.isCleared();
  }

  /// Asks each old home whose last answer may be out of date. The caller repeats it.
  void ask() {
    if (clock.nowMillis() < askAtMillis || !shard.isSettled()) {
      return;
    }
    askAtMillis = clock.nowMillis() + REPEAT_MILLIS;
    List<String> oldHomes = shard.placement().namesBefore();
    for (String home : oldHomes) {
      ClusterReply.Registered last = answers.get(home);
      boolean isFinal =
          last != null
              && !last.stage().isBefore(wanted)
              && (last.completeness() == Completeness.COMPLETE
                  || (last.stage() == NewcomerStage.COMPLETE
                      && !last.undoesUnusedMove()
                      && (last.isCleared() || !shard.joinedEmpty())));
      if (!isFinal && cluster.peers().isOther(home)) {
        cluster
            .peer(home)
            .send(new ClusterRequest.Register(shard.index(), shard.fingerprint(), wanted));
      }
    }
  }

  void onAnswer(String home, ClusterReply.Registered answer) {
    answers.put(home, answer);
  }

  /// An answer ends with its connection (R15).
  void onLost(String home) {
    answers.remove(home);
  }

  /// How many complete homes say that the newest has never voted.
  long sayNeverVoted() {
    return count(
        it -> it.completeness() == Completeness.COMPLETE && it.stage() == NewcomerStage.JOINED);
  }

  /// Whether the newest home has never been complete, given that its own disk is the only one that
  /// has gone back.
  boolean showsNeverComplete() {
    return count(it ->
        it.stage().isBefore(NewcomerStage.COMPLETE)
            && (it.completeness() == Completeness.COMPLETE
                || it.completeness() == Completeness.UNVERIFIED))
        >= 2;
  }

  /// Whether a complete home says [NewcomerRecord#undoesUnusedMove], and has recorded `stage`.
  boolean confirmsUnusedMove(NewcomerStage stage) {
    return count(it ->
        it.undoesUnusedMove()
            && it.completeness() == Completeness.COMPLETE
            && !it.stage().isBefore(stage))
        > 0;
  }

  private long count(Predicate<ClusterReply.Registered> test) {
    return answers.values().stream().filter(test).count();
  }
}
