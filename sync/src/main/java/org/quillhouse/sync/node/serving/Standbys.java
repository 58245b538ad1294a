package org.quillhouse.sync.node.serving;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;

/// The laptops that read a story from another node, and compare that node with this one. They are
/// told how many steps are saved here: at once after a change, but at most every 40 ms.
///
/// In a busy story a laptop notices by itself when its stream stops, and then asks. So there the
/// counts are *withheld*, and come only in place of heartbeats.
///
/// Standbys alone do not make a home follow the other homes closely, since a late count does no
/// harm while all is well. It starts to once there is a sign of trouble.
final class Standbys {
  private static final int EVERY_MILLIS = 40;
  private static final int WITHHELD_MILLIS = Protocol.HEARTBEAT_MILLIS - NodeContext.TICK_MILLIS;

  /// A story is busy if its edits are this close on average. Its stream then seldom stops for a
  /// laptop's timeout.
  private static final int BUSY_GAP_MILLIS = 10;

  private static final int TROUBLE_MILLIS = 500;

  private final LoadedStory story;
  private final Upstreams upstreams;
  private final Clock clock;
  private final Set<LaptopSubscriber> subscribers = new LinkedHashSet<>(0);
  private final CoalescingTimer telling;
  private long tellAtMillis;
  private long countedFromMillis;
  private int edits;
  private long troubleUntilMillis = Long.MIN_VALUE;

  Standbys(LoadedStory story, Upstreams upstreams, Clock clock) {
    this.story = story;
    this.upstreams = upstreams;
    this.clock = clock;
    this.telling = new CoalescingTimer(clock, this::tellAll);
  }

  boolean isEmpty() {
    return subscribers.isEmpty();
  }

  /// Whether the homes should send to this node without delay, for the standbys' sake.
  boolean isWaiting() {
    return !isEmpty() && (!story.isHome() || clock.nowMillis() < troubleUntilMillis);
  }

  void add(LaptopSubscriber subscriber) {
    subscribers.add(subscriber);
    tell(subscriber);
  }

  void remove(LaptopSubscriber subscriber) {
    subscribers.remove(subscriber);
  }

  void onSaved(int savedEdits) {
    if (!isEmpty()) {
      edits += savedEdits;
      telling.runWithin(Math.max(0, tellAtMillis - clock.nowMillis()));
    }
  }

  /// A standby has offered an overdue edit, or a home's vote is late.
  void onTrouble() {
    if (!isEmpty()) {
      troubleUntilMillis = clock.nowMillis() + TROUBLE_MILLIS;
      story.residency().use();
      upstreams.setAwaited(true);
    }
  }

  void reopenAll() {
    List.copyOf(subscribers).forEach(LaptopSubscriber::reopen);
  }

  void tell(LaptopSubscriber subscriber) {
    boolean withholding = tellAtMillis > clock.nowMillis() + EVERY_MILLIS;
    subscriber.send(
        new Reply.Progress(subscriber.id(), story.replica().saved().steps(), withholding));
  }

  private void tellAll() {
    long now = clock.nowMillis();
    boolean isBusy = false;
    if (now - countedFromMillis >= WITHHELD_MILLIS) {
      isBusy = edits >= (now - countedFromMillis) / BUSY_GAP_MILLIS;
      countedFromMillis = now;
      edits = 0;
    }
    tellAtMillis = now + (isBusy ? WITHHELD_MILLIS : EVERY_MILLIS);
    subscribers.forEach(this::tell);
  }
}
