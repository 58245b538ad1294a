package org.quillhouse.sync.node.saving;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.ThirdVoteTimeout;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.Ballot;
import org.quillhouse.sync.protocol.Vote;

/// All of a node's waits for a third vote (R5). Nearly every keystroke has one, and nearly all end
/// with nothing to do. They last equally long, so they share one queue and one timer.
public final class ThirdVoteWaits {
  /// The first `count` steps of an author have two votes.
  ///
  /// @param ballot the author's at that time, which is replaced if those votes stop counting
  /// @param isTimed whether the steps came from a laptop on this node, so that the wait says
  ///   something about how late third votes are
  record Wait(
      PledgeRound round,
      AuthorProgress progress,
      Ballot ballot,
      int count,
      long sinceMillis,
      boolean isTimed) {
    boolean isInVain() {
      return count > progress.saved() && ballot == progress.ballot();
    }
  }

  private final NodeContext context;
  private final ThirdVoteTimeout timeout;
  private final CoalescingTimer timer;
  private final Queue<Wait> waiting = new ArrayDeque<>();

  /// Those that end with this turn of the loop.
  private final List<Wait> ending = new ArrayList<>();

  public ThirdVoteWaits(NodeContext context, ThirdVoteTimeout timeout) {
    this.context = context;
    this.timeout = timeout;
    this.timer = new CoalescingTimer(context.clock(), this::endThoseDue);
  }

  void onTwoVotes(long nowMillis, long tookMillis) {
    timeout.onTwoVotes(nowMillis, tookMillis);
  }

  /// @param mayCome false if the third home is known to be down, so that there is no use in waiting
  void add(Wait wait, boolean mayCome) {
    if (!mayCome) {
      ending.add(wait);
      timer.runSoon();
      return;
    }
    waiting.add(wait);
    if (waiting.size() == 1) {
      timer.runWithin(waitMillis());
    }
  }

  private long waitMillis() {
    return timeout.millis() + context.slackMillis();
  }

  private void endThoseDue() {
    long dueSinceMillis = context.clock().nowMillis() - waitMillis();
    while (!waiting.isEmpty() && waiting.element().sinceMillis() <= dueSinceMillis) {
      Wait wait = waiting.remove();
      ending.add(wait);
      if (wait.isTimed()) {
        timeout.onWaited(wait.isInVain());
      }
    }
    if (!waiting.isEmpty()) {
      timer.runWithin(waiting.element().sinceMillis() - dueSinceMillis);
    }
    var late = new LinkedHashMap<PledgeRound, List<Vote>>();
    for (Wait wait : ending) {
      if (wait.isInVain()) {
        late.computeIfAbsent(wait.round(), _ -> new ArrayList<>(1))
            .add(wait.progress().voteAt(wait.count()));
      }
    }
    ending.clear();
    late.forEach(PledgeRound::ask);
  }
}
