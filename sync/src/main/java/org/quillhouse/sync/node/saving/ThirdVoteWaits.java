package org.quillhouse.sync.node.saving;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.LateHome;
import org.quillhouse.sync.node.pacing.ThirdVoteTimeout;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.Ballot;
import org.quillhouse.sync.protocol.Vote;

/// All of a node's waits for a third vote (R5). Nearly every keystroke has one, and nearly all end
/// with nothing to do. They share one timer.
///
/// A wait is looked at twice. The first look shows whether the third home is a [LateHome], and at
/// the second the homes are asked to pledge. For a late home the other two are asked at once.
public final class ThirdVoteWaits {
  /// The first `count` steps of an author have two votes.
  ///
  /// @param ballot the author's at that time, which is replaced if those votes stop counting
  /// @param thirdSlot that of the home that has yet to vote
  /// @param isTimed whether the steps came from a laptop on this node, so that the wait says
  ///   something about how late third votes are
  record Wait(
      PledgeRound round,
      AuthorProgress progress,
      Ballot ballot,
      int count,
      int thirdSlot,
      LateHome third,
      Asking asking,
      long sinceMillis,
      boolean isTimed) {
    boolean isInVain() {
      return count > progress.saved() && ballot == progress.ballot();
    }
  }

  enum Asking {
    AFTER_THE_WAIT,
    ALL_AT_ONCE,
    /// A late home has enough to do, and is asked only if the voters are slow to pledge.
    THE_VOTERS_AT_ONCE
  }

  /// A round of pledges takes twice as long as two votes, and is overdue after twice that.
  private static final int VOTES_FOR_A_ROUND = 4;

  private final NodeContext context;
  private final ThirdVoteTimeout timeout;
  private final CoalescingTimer timer;
  private final Map<String, LateHome> homes = new HashMap<>();
  private final Queue<Wait> beforeFirstLook = new ArrayDeque<>();
  private final Queue<Wait> beforeSecondLook = new ArrayDeque<>();
  private final Queue<Wait> awaitingTheVoters = new ArrayDeque<>();

  /// Those whose two voters are asked at the end of this turn of the loop.
  private final List<Wait> withoutTheThird = new ArrayList<>();

  /// Those for which all homes are asked then.
  private final List<Wait> ending = new ArrayList<>();

  public ThirdVoteWaits(NodeContext context, ThirdVoteTimeout timeout) {
    this.context = context;
    this.timeout = timeout;
    this.timer = new CoalescingTimer(context.clock(), this::endThoseDue);
  }

  void onTwoVotes(long nowMillis, long tookMillis) {
    timeout.onTwoVotes(nowMillis, tookMillis);
  }

  LateHome home(String name) {
    return homes.computeIfAbsent(name, _ -> new LateHome());
  }

  /// @param mayCome false if the third home is known to be down, so that there is no use in waiting
  Asking whenToAsk(LateHome third, boolean mayCome) {
    // An overloaded node has no time for a second round, and may itself be why votes seem late.
    if (third.isLate() && !context.isOverloaded()) {
      return Asking.THE_VOTERS_AT_ONCE;
    }
    return mayCome ? Asking.AFTER_THE_WAIT : Asking.ALL_AT_ONCE;
  }

  void add(Wait wait) {
    if (wait.asking() != Asking.AFTER_THE_WAIT) {
      (wait.asking() == Asking.ALL_AT_ONCE ? ending : withoutTheThird).add(wait);
      timer.runSoon();
    }
    beforeFirstLook.add(wait);
    if (beforeFirstLook.size() == 1) {
      timer.runWithin(timeout.usualMillis());
    }
  }

  private void endThoseDue() {
    long now = context.clock().nowMillis();
    takeThoseOlderThan(timeout.usualMillis(), now, beforeFirstLook, this::lookFirst);
    takeThoseOlderThan(
        timeout.millis() + context.slackMillis(), now, beforeSecondLook, this::lookAgain);
    takeThoseOlderThan(
        VOTES_FOR_A_ROUND * timeout.usualMillis() + context.slackMillis(),
        now,
        awaitingTheVoters,
        ending::add);
    ask(withoutTheThird, PledgeRound::askTheVoters);
    ask(ending, PledgeRound::ask);
  }

  private void takeThoseOlderThan(long millis, long now, Queue<Wait> waits, Consumer<Wait> look) {
    while (!waits.isEmpty() && waits.element().sinceMillis() + millis <= now) {
      look.accept(waits.remove());
    }
    if (!waits.isEmpty()) {
      timer.runWithin(waits.element().sinceMillis() + millis - now);
    }
  }

  private void lookFirst(Wait wait) {
    if (wait.isTimed()) {
      wait.third().onThirdVote(wait.ballot().confirmedBy(wait.thirdSlot()) < wait.count());
    }
    if (wait.asking() == Asking.THE_VOTERS_AT_ONCE && wait.isInVain()) {
      awaitingTheVoters.add(wait);
    } else if (wait.asking() == Asking.AFTER_THE_WAIT && wait.isInVain()) {
      beforeSecondLook.add(wait);
    } else if (wait.asking() == Asking.AFTER_THE_WAIT && wait.isTimed()) {
      timeout.onWaited(false);
    }
  }

  private void lookAgain(Wait wait) {
    ending.add(wait);
    if (wait.isTimed()) {
      timeout.onWaited(wait.isInVain());
    }
  }

  private static void ask(List<Wait> waits, BiConsumer<PledgeRound, List<Vote>> how) {
    if (waits.isEmpty()) {
      return;
    }
    var late = new LinkedHashMap<PledgeRound, List<Vote>>();
    for (Wait wait : waits) {
      if (wait.isInVain()) {
        late.computeIfAbsent(wait.round(), _ -> new ArrayList<>(1))
            .add(wait.progress().voteAt(wait.count()));
      }
    }
    waits.clear();
    late.forEach(how);
  }
}
