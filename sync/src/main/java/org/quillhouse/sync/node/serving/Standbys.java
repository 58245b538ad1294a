package org.quillhouse.sync.node.serving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.FailureDetector;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.pacing.HomeAffinity;
import org.quillhouse.sync.node.pacing.ReminderBudget;
import org.quillhouse.sync.node.replica.ReceiptIssuer;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// The laptops that read a story from another node, and rely on this one if that fails.
///
/// While all is well they are sent no edits, and their offers lie unread. This node *stands in* for
/// a laptop's own while its [FailureDetector] suspects that one, or the laptop insists. It then
/// takes the offers and acknowledges them, and streams what is saved, starting with the
/// [RecentSaves]. That needs no message from the laptop and no new read quorum, since the stream
/// never claims to be complete.
///
/// Only a reader herself can tell that her own line has failed. So as far as the node can afford
/// it, a new edit *reminds* the others to expect it.
///
/// A passive home wakes only if it is standing in and the story is changing.
final class Standbys {
  /// A node may have failed with edits that it had known of for this long and not yet passed on.
  private static final int UNDELIVERED_MILLIS = 100;

  /// Once a story is served, a longer start costs little, and a gap would cost a move.
  private static final int OVERLAP_MILLIS = 200;

  /// A story has at most 100 reminders a second, so that a crowd leaves some for the others.
  private static final int MILLIS_A_REMINDER = 10;

  private static final int MAX_OFFER_AGE_MILLIS = 500;
  private static final int AWAKE_MILLIS = 2_000;
  private static final int TELL_AGAIN_MILLIS = 300;

  /// Sends are 1 ms apart for every so many readers, which leaves most of the thread for saves.
  private static final int READERS_A_MILLI = 12;

  private static final int MOST_MILLIS_BETWEEN_SENDS = 40;

  private static final class Standby {
    final LaptopSubscriber subscriber;
    final @Nullable FailureDetector ownNode;
    @Nullable Runnable unreadOffer;
    long offeredAtMillis;
    long insistedAtMillis = Long.MIN_VALUE;

    /// When a colleague in this story last found that their node had not passed a key on.
    long accusedAtMillis = Long.MIN_VALUE;

    long toldAtMillis = Long.MIN_VALUE;
    long sentSteps;
    List<Reply.Ack> sentAcks = List.of();

    Standby(LaptopSubscriber subscriber, @Nullable FailureDetector ownNode) {
      this.subscriber = subscriber;
      this.ownNode = ownNode;
    }

    boolean insists(long nowMillis) {
      return nowMillis < insistedAtMillis + Protocol.STAND_IN_MILLIS;
    }

    boolean isAccused(long nowMillis) {
      return nowMillis < accusedAtMillis + Protocol.STAND_IN_MILLIS;
    }

    boolean isSuspected(long nowMillis) {
      return isAccused(nowMillis) || (ownNode != null && ownNode.isSuspected());
    }

    boolean needsStandIn(long nowMillis) {
      return insists(nowMillis) || isSuspected(nowMillis);
    }

    /// A node that is only distrusted gets its full time, or nothing would show that it still
    /// fails.
    boolean needsOfferRead(long nowMillis) {
      return insists(nowMillis) || isAccused(nowMillis) || (ownNode != null && ownNode.wasSilent());
    }

    long missesFromMillis(long nowMillis) {
      if (isAccused(nowMillis)) {
        return Long.MIN_VALUE;
      }
      return (ownNode != null && ownNode.isSuspected() ? ownNode.failedAtMillis() : nowMillis)
          - UNDELIVERED_MILLIS
          - OVERLAP_MILLIS;
    }
  }

  /// Where a standby's next batch begins. Those with the same start share one encoding.
  private record Start(long steps, long millis) {}

  private final LoadedStory story;
  private final NodeContext context;
  private final Clock clock;
  private final ReminderBudget reminders;
  private final Runnable hurry;
  private final Map<LaptopSubscriber, Standby> standbys = new LinkedHashMap<>(0);
  private final Map<String, Standby> latestByUser = new HashMap<>(0);
  private final Map<FailureDetector, Integer> laptopsByNode = new LinkedHashMap<>(0);
  private final Set<Standby> awaitingAcks = new LinkedHashSet<>(0);
  private final RecentSaves recent = new RecentSaves();
  private final Runnable onSuspicion = this::onSuspicion;
  private final CoalescingTimer serving;
  private long activeAtMillis = Long.MIN_VALUE;
  private long insistedAtMillis = Long.MIN_VALUE;
  private long awakeUntilMillis = Long.MIN_VALUE;
  private long serveAtMillis;
  private long remindAtMillis = Long.MIN_VALUE;
  private long applied;

  /// @param hurry has the homes and this node save what is unsaved without delay
  Standbys(LoadedStory story, NodeContext context, ReminderBudget reminders, Runnable hurry) {
    this.reminders = reminders;
    this.story = story;
    this.context = context;
    this.hurry = hurry;
    clock = context.clock();
    serving = new CoalescingTimer(clock, this::serve);
  }

  boolean isEmpty() {
    return standbys.isEmpty();
  }

  /// Whether the homes should send to this node without delay, for the standbys' sake.
  boolean isWaiting() {
    return !isEmpty() && (!story.isHome() || clock.nowMillis() < awakeUntilMillis);
  }

  /// @param ownNode null if the laptop has named none of this node's peers
  void add(LaptopSubscriber subscriber, @Nullable FailureDetector ownNode) {
    var standby = new Standby(subscriber, ownNode);
    standbys.put(subscriber, standby);
    latestByUser.put(subscriber.caller(), standby);
    if (ownNode != null) {
      laptopsByNode.merge(ownNode, 1, Integer::sum);
      ownNode.listen(onSuspicion);
    }
    if (!story.isHome() || ownNode == null) {
      story.residency().use();
    }
    onActivity();
  }

  void remove(LaptopSubscriber subscriber) {
    Standby standby = standbys.remove(subscriber);
    awaitingAcks.remove(standby);
    latestByUser.remove(subscriber.caller(), standby);
    FailureDetector node = standby == null ? null : standby.ownNode;
    if (node != null && laptopsByNode.merge(node, -1, Integer::sum) == 0) {
      laptopsByNode.remove(node);
      node.unlisten(onSuspicion);
    }
  }

  void onApplied(String user) {
    applied++;
    if (isEmpty()) {
      return;
    }
    Standby typist = latestByUser.get(user);
    if (typist != null && typist.ownNode != null) {
      typist.ownNode.onKey();
    }
    onActivity();
    int readers = standbys.size() - (typist == null ? 0 : 1);
    if (readers > 0
        && activeAtMillis >= remindAtMillis
        && !context.isShortOfTime()
        && reminders.tryTake(readers, activeAtMillis)) {
      remindAtMillis = activeAtMillis + (long) readers * MILLIS_A_REMINDER;
      clock.schedule(0, () -> remindAllBut(typist));
    }
  }

  private void remindAllBut(@Nullable Standby typist) {
    for (Standby standby : List.copyOf(standbys.values())) {
      if (standby != typist && standby.ownNode != null && !standby.needsStandIn(activeAtMillis)) {
        standby.subscriber.send(new Reply.Suspected(standby.subscriber.id()));
      }
    }
  }

  /// An edit has come, or a laptop has spoken, so the laptops' own nodes should be at work.
  private void onActivity() {
    if (isEmpty()) {
      return;
    }
    activeAtMillis = clock.nowMillis();
    boolean standsIn = activeAtMillis < insistedAtMillis + Protocol.STAND_IN_MILLIS;
    for (FailureDetector node : laptopsByNode.keySet()) {
      node.expectSign();
      standsIn |= node.isSuspected();
    }
    if (standsIn) {
      serving.runWithin(Math.max(0, serveAtMillis - activeAtMillis));
    }
  }

  void onSaved(List<Edit> parts) {
    if (!isEmpty()) {
      recent.add(parts, story.replica().saved(), clock.nowMillis());
      // A passive home hears of a save long after the laptops' own node has passed it on.
      if (isWaiting()) {
        onActivity();
      }
    }
  }

  /// Runs `take` if this node stands in for the laptop, now or soon. Each offer on a watch repeats
  /// all that is unacknowledged, so only the latest is kept.
  void onOffer(LaptopSubscriber subscriber, Runnable take) {
    Standby standby = Objects.requireNonNull(standbys.get(subscriber));
    standby.unreadOffer = take;
    standby.offeredAtMillis = clock.nowMillis();
    onActivity();
    if (standby.needsOfferRead(standby.offeredAtMillis)) {
      takeOffer(standby);
    }
  }

  void onInsisted(LaptopSubscriber subscriber) {
    Standby standby = Objects.requireNonNull(standbys.get(subscriber));
    if (context.isOverloaded() && standby.ownNode != null && !standby.ownNode.wasSilent()) {
      // The key is probably only in a queue there, and would be in one here too.
      return;
    }
    insistedAtMillis = clock.nowMillis();
    standby.insistedAtMillis = insistedAtMillis;
    takeOffer(standby);
    serveIfActiveSince(standby.missesFromMillis(insistedAtMillis));
  }

  /// Takes an offer that has had to wait for the story's access records.
  void resume(LaptopSubscriber subscriber) {
    takeOffer(Objects.requireNonNull(standbys.get(subscriber)));
  }

  boolean standsInForKeysOf(String user) {
    if (awaitingAcks.isEmpty()) {
      return false;
    }
    Standby standby = latestByUser.get(user);
    return standby != null
        && awaitingAcks.contains(standby)
        && standby.isSuspected(clock.nowMillis());
  }

  void acknowledge() {
    if (!awaitingAcks.isEmpty()) {
      awaitingAcks.removeIf(this::acknowledge);
    }
  }

  /// What these have offered may now differ from the replica, so it must not be acknowledged (R8).
  void reopenAllOf(String user) {
    standbys.keySet().stream()
        .filter(subscriber -> subscriber.caller().equals(user))
        .toList()
        .forEach(LaptopSubscriber::reopen);
  }

  void reopenAll() {
    List.copyOf(standbys.keySet()).forEach(LaptopSubscriber::reopen);
  }

  /// The node may be failing the story's other laptops too. For a crowd, one user's word is too
  /// little.
  private void onUnforwardedKey(FailureDetector node, String user) {
    node.onUnforwardedKey(user);
    if (laptopsByNode.getOrDefault(node, 0) <= HomeAffinity.MAX_LAPTOPS_ON_HOME) {
      standbys.values().stream()
          .filter(standby -> standby.ownNode == node)
          .forEach(standby -> standby.accusedAtMillis = clock.nowMillis());
      insistedAtMillis = clock.nowMillis();
    }
  }

  private void onSuspicion() {
    for (FailureDetector node : laptopsByNode.keySet()) {
      if (node.isSuspected()) {
        serveIfActiveSince(node.failedAtMillis() - UNDELIVERED_MILLIS);
      }
    }
  }

  private void serveIfActiveSince(long millis) {
    if (activeAtMillis >= millis) {
      serving.runWithin(Math.max(0, serveAtMillis - clock.nowMillis()));
    }
  }

  private void serve() {
    long now = clock.nowMillis();
    var needy = new ArrayList<>(standbys.values());
    needy.removeIf(standby -> !standby.needsStandIn(now));
    if (!needy.isEmpty() && story.hasUnsaved()) {
      wake();
    }
    for (Standby standby : needy) {
      if (standby.needsOfferRead(now)) {
        takeOffer(standby);
      }
    }
    needy.removeIf(standby -> !standby.subscriber.isOpen());
    var deliveries = new HashMap<Start, Consumer<LaptopSubscriber>>();
    for (Standby standby : needy) {
      if (standby.isSuspected(now) && now >= standby.toldAtMillis + TELL_AGAIN_MILLIS) {
        standby.toldAtMillis = now;
        standby.subscriber.send(new Reply.Suspected(standby.subscriber.id()));
      }
      deliveries
          .computeIfAbsent(
              new Start(standby.sentSteps, standby.missesFromMillis(now)), this::delivery)
          .accept(standby.subscriber);
      standby.sentSteps = story.replica().saved().steps();
    }
    serveAtMillis = now + Math.min(needy.size() / READERS_A_MILLI, MOST_MILLIS_BETWEEN_SENDS);
  }

  private Consumer<LaptopSubscriber> delivery(Start start) {
    List<Edit> edits =
        recent.since(start.steps(), start.millis(), story.replica().saved(), clock.nowMillis());
    if (edits == null) {
      return laptop -> laptop.send(new Reply.Nearer(laptop.id(), context.name()));
    } else if (edits.isEmpty()) {
      return _ -> {};
    }
    byte[] batch = Batch.encode(edits);
    var tags = new ReceiptIssuer(story.id(), story.replica(), context.signer()).tagsFor(edits);
    return laptop -> {
      context.meters().count(Meter.STANDBY_DELIVERIES_TOTAL);
      laptop.deliverOnWatch(batch, tags);
    };
  }

  private void takeOffer(Standby standby) {
    Runnable take = standby.unreadOffer;
    standby.unreadOffer = null;
    boolean isRecent = clock.nowMillis() < standby.offeredAtMillis + MAX_OFFER_AGE_MILLIS;
    if (take != null && isRecent && standby.subscriber.isOpen()) {
      wake();
      if (!standby.subscriber.mayTakeEdits()) {
        standby.unreadOffer = take;
        return;
      }
      context.meters().count(Meter.STANDBY_OFFERS_TOTAL);
      long appliedBefore = applied;
      take.run();
      boolean isNew = applied > appliedBefore || !standby.subscriber.held().isEmpty();
      if (isNew && standby.ownNode != null && standby.insists(clock.nowMillis())) {
        onUnforwardedKey(standby.ownNode, standby.subscriber.caller());
      }
      if (standby.subscriber.isOpen() && !acknowledge(standby)) {
        awaitingAcks.add(standby);
      }
    }
  }

  /// Acknowledges the standby's offers if all of them are saved, and says whether they are. A
  /// laptop takes any acknowledgement as leave to offer again.
  private boolean acknowledge(Standby standby) {
    LaptopSubscriber laptop = standby.subscriber;
    var authors = laptop.verified().authors();
    var saved = story.replica().saved();
    if (!laptop.held().isEmpty()
        || authors.stream().anyMatch(it -> laptop.verified().count(it) > saved.count(it))) {
      return false;
    }
    List<Reply.Ack> acks = laptop.acksOf(authors, saved);
    if (!acks.equals(standby.sentAcks)) {
      standby.sentAcks = acks;
      laptop.send(new Reply.Saved(laptop.id(), acks));
    }
    return true;
  }

  /// Has this node follow the other homes closely for a while.
  void wake() {
    awakeUntilMillis = clock.nowMillis() + AWAKE_MILLIS;
    story.residency().useFor(AWAKE_MILLIS);
    hurry.run();
  }
}
