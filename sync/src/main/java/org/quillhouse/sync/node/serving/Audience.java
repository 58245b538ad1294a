package org.quillhouse.sync.node.serving;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.Meters;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.NodeSettings;
import org.quillhouse.sync.node.env.SharedReplies;
import org.quillhouse.sync.node.memory.Demand;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.memory.Shortage;
import org.quillhouse.sync.node.pacing.AudienceCensus;
import org.quillhouse.sync.node.pacing.CrowdNodes;
import org.quillhouse.sync.node.pacing.FanOut;
import org.quillhouse.sync.node.pacing.FanOutTimer;
import org.quillhouse.sync.node.pacing.Pacing;
import org.quillhouse.sync.node.pacing.PageChecks;
import org.quillhouse.sync.node.pacing.ServingShare;
import org.quillhouse.sync.node.replica.AuthorSet;
import org.quillhouse.sync.node.replica.ReceiptIssuer;
import org.quillhouse.sync.node.replica.SavedPage;
import org.quillhouse.sync.node.saving.EditSenders;
import org.quillhouse.sync.node.saving.NodeSender;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.Need;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// All the subscribers of one story on this node. When an edit is saved, its author gets an
/// acknowledgement at once, and every subscriber gets the edit through a [FanOut].
public final class Audience implements FanOutTimer.Readers, EditSenders {
  /// Writing to so many laptops takes long enough to hold up a save.
  private static final int WRITTEN_IN_TURN = 32;

  private static final int LATELY_MILLIS = 5_000;

  private final Standbys standbys;
  private final LoadedStory story;
  private final Meters meters;
  private final PageChecks pageChecks;
  private final ServingShare share;
  private final List<NodeSubscriber> nodes = new ArrayList<>(2);
  private final Set<LaptopSubscriber> laptops = new LinkedHashSet<>();
  private final Map<String, List<LaptopSubscriber>> laptopsByUser = new HashMap<>();
  private final AuthorSet toAcknowledge = new AuthorSet(AuthorSet.Kind.UNACKNOWLEDGED);

  // Nodes have their own fan-out, because some edits are not sent to them.
  private final FanOut toNodes;
  private final FanOut toLaptops;
  private final FanOutTimer timer;

  private final SharedReplies replies;
  private final Clock clock;
  private long flushedAtMillis = Long.MIN_VALUE / 2;
  private boolean nodesHaveIt;
  private long batchedAtMillis = Long.MIN_VALUE / 2;

  /// Made when first needed, since most stories have a few laptops on one node.
  private @Nullable AudienceCensus census;

  /// @param hurry has the homes and this node save what is unsaved without delay
  public Audience(LoadedStory story, NodeContext context, Pacing pacing, Runnable hurry) {
    this.story = story;
    this.meters = context.meters();
    this.clock = context.clock();
    this.replies = context.sharedReplies();
    this.pageChecks = pacing.pageChecks();
    this.share = pacing.servingShare();
    this.standbys = new Standbys(story, context, pacing.reminders(), hurry);
    this.toNodes = new FanOut(meters, _ -> List.of());
    this.toLaptops =
        new FanOut(
            meters, new ReceiptIssuer(story.id(), story.replica(), context.signer())::tagsFor);
    this.timer = new FanOutTimer(context.clock(), pacing.fanOutDelay(), this);
  }

  @Override
  public List<NodeSubscriber> nodes() {
    return nodes;
  }

  @Override
  public Collection<LaptopSubscriber> laptops() {
    return laptops;
  }

  public boolean isEmpty() {
    return nodes.isEmpty() && laptops.isEmpty() && standbys.isEmpty();
  }

  @Override
  public boolean hasNode(String name) {
    return anyNode(subscriber -> subscriber.caller().equals(name));
  }

  /// Whether anyone but another home has the story open.
  public boolean hasLaptopsOrGuests() {
    return !laptops.isEmpty()
        || standbys.isWaiting()
        || anyNode(subscriber -> !subscriber.isFromHome());
  }

  /// Whether any subscriber has caught up, and is sent each edit as that is saved.
  public boolean hasLiveReaders() {
    return toNodes.readers() + toLaptops.readers() > 0;
  }

  public boolean isWaiting() {
    return !laptops.isEmpty() || standbys.isWaiting() || anyNode(NodeSubscriber::isAwaited);
  }

  /// Every story asks each second, and a stream would make more garbage than a keystroke's vote.
  private boolean anyNode(Predicate<NodeSubscriber> test) {
    for (int i = 0; i < nodes.size(); i++) {
      if (test.test(nodes.get(i))) {
        return true;
      }
    }
    return false;
  }

  /// What the other nodes have told this one of their needs.
  public Demand demandOfNodes() {
    return nodes.stream().map(NodeSubscriber::demand).reduce(Demand.NONE, Demand::and);
  }

  public boolean hasNeedyLaptop() {
    return laptops.stream().anyMatch(laptop -> laptop.demand().need() == Need.LAPTOP);
  }

  /// A guest that has no room for the story learns only from reports that its laptops lack some.
  public void reportToGuests() {
    nodes.stream().filter(it -> !it.isFromHome()).toList().forEach(NodeSubscriber::report);
  }

  /// Tells the laptops whose edits wait that the story is waiting for memory.
  public void tellKeptOut(Shortage shortage) {
    List.copyOf(laptops).forEach(laptop -> laptop.onKeptOut(shortage));
  }

  public boolean hasCensus() {
    return census != null;
  }

  public AudienceCensus census() {
    if (census == null) {
      census = new AudienceCensus();
    }
    return census;
  }

  /// Whether the leading home has found enough readers to batch its sends, in the last seconds.
  public boolean wasBatchedLately() {
    return clock.nowMillis() - batchedAtMillis < LATELY_MILLIS;
  }

  /// Another node has `theirs` of the story's laptops, and asks about this one's.
  public ClusterReply.AudienceSize onCounted(String node, int theirs) {
    if (story.isHome()) {
      census().onCount(node, theirs, clock.nowMillis());
    }
    return new ClusterReply.AudienceSize(story.id(), laptops.size(), counted());
  }

  private int counted() {
    return census == null ? AudienceCensus.UNKNOWN : census.total(clock.nowMillis());
  }

  PageChecks pageChecks() {
    return pageChecks;
  }

  @Override
  public boolean hasLateKeys(String user) {
    return standbys.standsInForKeysOf(user);
  }

  Standbys standbys() {
    return standbys;
  }

  void add(LaptopSubscriber subscriber) {
    laptops.add(subscriber);
    laptopsByUser.computeIfAbsent(subscriber.caller(), _ -> new ArrayList<>(1)).add(subscriber);
    acknowledge(subscriber, subscriber.verified().authors());
  }

  void add(NodeSubscriber subscriber) {
    nodes.add(subscriber);
  }

  void goLive(Subscriber subscriber) {
    // Live tells a laptop that it has had every acknowledgement so far.
    acknowledge();
    fanOutFor(subscriber).add(subscriber);
  }

  void remove(LaptopSubscriber subscriber) {
    toLaptops.remove(subscriber);
    if (laptops.remove(subscriber)) {
      laptopsByUser.computeIfPresent(
          subscriber.caller(),
          (_, subscribers) ->
              subscribers.remove(subscriber) && subscribers.isEmpty() ? null : subscribers);
    }
    standbys.remove(subscriber);
  }

  void remove(NodeSubscriber subscriber) {
    toNodes.remove(subscriber);
    nodes.remove(subscriber);
  }

  @Override
  public void withoutEchoTo(NodeSender source, Runnable saving) {
    nodesHaveIt = nodes.size() == 1 && nodes.contains(source);
    saving.run();
    nodesHaveIt = false;
  }

  /// The replica has a new edit by `user`, saved or not.
  public void onApplied(String user) {
    standbys.onApplied(user);
  }

  /// These parts of one transaction have just been saved.
  public void publish(List<Edit> parts) {
    boolean hadUnsent = hasUnsent();
    if (!nodesHaveIt) {
      toNodes.publish(parts);
    }
    toLaptops.publish(parts);
    onPublished(parts, hadUnsent);
  }

  /// The same for a page.
  public void publish(SavedPage page) {
    boolean hadUnsent = hasUnsent();
    if (!nodesHaveIt) {
      toNodes.publish(page);
    }
    toLaptops.publish(page);
    onPublished(page.edits(), hadUnsent);
  }

  private void onPublished(List<Edit> parts, boolean hadUnsent) {
    Author author = parts.getFirst().author();
    if (!hadUnsent && hasUnsent()) {
      timer.onUnsent();
    }
    standbys.onSaved(parts);
    if (laptopsByUser.containsKey(author.user())) {
      toAcknowledge.include(story.replica().get(author));
    }
  }

  /// The home in `slot` has told this node to flush. Of two homes that both lead, the later one
  /// gives way.
  public void onFlush(int slot, int periodMillis) {
    batchedAtMillis = clock.nowMillis();
    flushedAtMillis = batchedAtMillis;
    if (!mayLead() || slot < story.shard().slot()) {
      meters.count(Meter.FLUSHES_TOTAL);
      timer.onFlush(periodMillis);
    }
  }

  @Override
  public int count() {
    int readers = Math.max(toNodes.readers(), toLaptops.readers());
    // A slow home that its laptops have left still batches a crowd's keys for the other nodes.
    return isFollowingACrowd() ? Math.max(readers, NodeSettings.LARGE_AUDIENCE) : readers;
  }

  private boolean isFollowingACrowd() {
    return !share.load().isWhole() && story.isHome() && wasFlushedLately();
  }

  private boolean wasFlushedLately() {
    return clock.nowMillis() - flushedAtMillis < LATELY_MILLIS;
  }

  /// Until they are counted, a large audience is taken to be spread evenly over its nodes.
  @Override
  public int countOnAllNodes() {
    int counted = counted();
    return counted == AudienceCensus.UNKNOWN
        ? toLaptops.readers() * (1 + toNodes.readers())
        : counted;
  }

  @Override
  public boolean isCrowd() {
    return counted() >= CrowdNodes.CROWD_LAPTOPS;
  }

  @Override
  public boolean hasUnsent() {
    return toNodes.hasUnsent() || toLaptops.hasUnsent();
  }

  @Override
  public void send() {
    toNodes.send();
    toLaptops.send();
    replies.forget();
  }

  boolean writesInTurn() {
    return toLaptops.readers() >= WRITTEN_IN_TURN;
  }

  byte[] encodeEdits(int subscriptionId, byte[] batch, List<Long> tags) {
    return replies.encode(subscriptionId, batch, tags);
  }

  @Override
  public void lead(int periodMillis) {
    batchedAtMillis = clock.nowMillis();
    if (mayLead()) {
      nodes.forEach(subscriber -> subscriber.tellToFlush(periodMillis));
    }
  }

  /// Every node's readers would wait for a slow home's flushes.
  private boolean mayLead() {
    return story.isHome() && share.load().isWhole();
  }

  @Override
  public void onSavedAgain(Author author) {
    toAcknowledge.include(story.replica().get(author));
  }

  @Override
  public void onTakenBack(Author author, String reason) {
    var ofUser = List.copyOf(laptopsByUser.getOrDefault(author.user(), List.of()));
    ofUser.forEach(laptop -> laptop.verified().lowerTo(author, story.replica().count(author)));
    ofUser.forEach(laptop -> laptop.refuse(false, reason));
    standbys.reopenAllOf(author.user());
  }

  public void acknowledge() {
    standbys.acknowledge();
    if (toAcknowledge.isEmpty()) {
      return;
    }
    for (int i = 0; i < toAcknowledge.size(); i++) {
      Author author = toAcknowledge.get(i).author;
      List<LaptopSubscriber> ofUser = laptopsByUser.getOrDefault(author.user(), List.of());
      for (int at = 0; at < ofUser.size(); at++) {
        acknowledge(ofUser.get(at), List.of(author));
      }
    }
    toAcknowledge.clear();
  }

  public void sendElsewhere() {
    laptops.forEach(subscriber -> subscriber.send(new Reply.Elsewhere(subscriber.id())));
  }

  public void tellSignedOff() {
    List.copyOf(laptops)
        .forEach(subscriber -> subscriber.send(new Reply.SignedOff(subscriber.id())));
  }

  public void tellHomes() {
    laptops.forEach(LaptopSubscriber::tellHomes);
  }

  public void reopenAll() {
    List.copyOf(laptops).forEach(Subscriber::reopen);
    List.copyOf(nodes).forEach(Subscriber::reopen);
    standbys.reopenAll();
  }

  private void acknowledge(LaptopSubscriber subscriber, List<Author> authors) {
    List<Reply.Ack> acks = subscriber.acksOf(authors, story.replica().saved());
    if (!acks.isEmpty()) {
      subscriber.send(new Reply.Saved(subscriber.id(), acks));
    }
  }

  private FanOut fanOutFor(Subscriber subscriber) {
    return subscriber instanceof LaptopSubscriber ? toLaptops : toNodes;
  }
}
