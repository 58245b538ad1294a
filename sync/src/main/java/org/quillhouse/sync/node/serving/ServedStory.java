package org.quillhouse.sync.node.serving;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.cluster.NodeLoads;
import org.quillhouse.sync.node.cluster.Peers;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.pacing.HomeAffinity;
import org.quillhouse.sync.node.pacing.ServingShare;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.saving.StorySaver;
import org.quillhouse.sync.protocol.ClusterReply.Load;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// A story in memory as its [Subscriber]s see it: the parts that their requests go to, who is
/// present, and which node would serve a laptop best.
public final class ServedStory {
  private static final int LOOK_AGAIN_MILLIS = 20;

  private final LoadedStory loaded;
  private final StorySync sync;
  private final Upstreams upstreams;
  private final StorySaver saver;
  private final Audience audience;
  private final QuorumReads reads;
  private final NodeContext context;
  private final Quotas quotas;
  private final Set<SubscriptionAccess> checked = new LinkedHashSet<>(0);
  private final Set<LaptopSubscriber> toResume = new LinkedHashSet<>(0);
  private final SequencedMap<SubscriptionAccess, Runnable> onFirstEdit = new LinkedHashMap<>(0);
  private final CoalescingTimer resuming;
  private final Peers peers;
  private @Nullable PresenceTable presenceTable;

  public ServedStory(
      LoadedStory loaded,
      StorySync sync,
      Upstreams upstreams,
      StorySaver saver,
      Audience audience,
      QuorumReads reads,
      NodeContext context,
      Quotas quotas,
      Peers peers) {
    this.peers = peers;
    this.loaded = loaded;
    this.sync = sync;
    this.upstreams = upstreams;
    this.saver = saver;
    this.audience = audience;
    this.reads = reads;
    this.context = context;
    this.quotas = quotas;
    resuming = new CoalescingTimer(context.clock(), this::resumeLaptops);
  }

  /// Takes another node's access records, which it sent ahead of its votes and edits (R20).
  public void onAccessRecords(byte[] batch) {
    for (Edit record : Batch.decode(batch, Protocol.MAX_BATCH_WEIGHT)) {
      enforceIfAccessRecord(record);
      // A home that is still copying takes unsaved steps only as R5 says.
      if (replica().count(record.author()) == 0 && !sync.isCopying()) {
        saver.addOwn(record);
      }
    }
  }

  /// Passes a new record on, and applies it to the laptops, before any other edit is sent (R20).
  /// Laptops that had the story open while it was unused are audited now.
  public void enforceIfAccessRecord(Edit edit) {
    while (!onFirstEdit.isEmpty()) {
      onFirstEdit.pollFirstEntry().getValue().run();
    }
    if (loaded.access().onApplied(edit)) {
      upstreams.tellAccess();
      List.copyOf(audience.nodes()).forEach(it -> it.tellAccess(this));
      List.copyOf(checked).forEach(SubscriptionAccess::recheck);
    }
  }

  /// Some shard has had a loss, which closes this story if it was its own (R21).
  public void onLoss() {
    loaded.access().onLoss();
    List.copyOf(checked).forEach(SubscriptionAccess::recheck);
  }

  /// A home that is in sync has reported, after sending any records that it has.
  public void onHomeReported() {
    if (!toResume.isEmpty()) {
      resuming.runSoon();
    }
  }

  /// The laptop's edits are waiting, as they do until two homes have reported or have answered a
  /// later ping.
  void resumeSoon(LaptopSubscriber laptop) {
    toResume.add(laptop);
    loaded.residency().useFor(AccessRecord.LEASE_MILLIS);
    resuming.runWithin(LOOK_AGAIN_MILLIS);
  }

  private void resumeLaptops() {
    var laptops = List.copyOf(toResume);
    toResume.clear();
    laptops.forEach(LaptopSubscriber::resume);
  }

  /// One for each laptop's subscription, whether or not that has joined the [Audience].
  Set<SubscriptionAccess> checked() {
    return checked;
  }

  /// What is to be done for a subscription if the story comes to exist.
  Map<SubscriptionAccess, Runnable> onFirstEdit() {
    return onFirstEdit;
  }

  /// Who has the story open, or nothing if nobody has ever said so.
  public Optional<List<String>> users() {
    return Optional.ofNullable(presenceTable).map(PresenceTable::users);
  }

  public PresenceTable presenceTable() {
    if (presenceTable == null) {
      presenceTable =
          new PresenceTable(
              audience,
              upstreams,
              context,
              quotas,
              user -> replica().usage().of(user).savedBytes() > 0);
    }
    return presenceTable;
  }

  /// Does nothing unless somebody has sent their presence, which scripts never do.
  public void withPresence(Consumer<PresenceTable> action) {
    if (presenceTable != null) {
      action.accept(presenceTable);
    }
  }

  LoadedStory loaded() {
    return loaded;
  }

  Peers peers() {
    return peers;
  }

  StorySync sync() {
    return sync;
  }

  Upstreams upstreams() {
    return upstreams;
  }

  StorySaver saver() {
    return saver;
  }

  Audience audience() {
    return audience;
  }

  QuorumReads reads() {
    return reads;
  }

  StoryReplica replica() {
    return loaded.replica();
  }

  /// A better node than this one for a laptop that has just opened the story.
  Optional<String> nearerHome() {
    return HomeAffinity.areFew(audience.laptops().size(), peers.members().size())
        ? bestHome()
        : Optional.empty();
  }

  /// For a story with few laptops: where they should go because this node is slow, or because they
  /// came from a home that was.
  public Optional<String> homeAfterSlowness() {
    NodeLoads loads = peers.loads();
    Load own = loads.of(context.name());
    if (!ServingShare.includes(own, loaded.id())) {
      // The homes' reports reach a slow node late, so it does not wait for them.
      return bestHome(this::laptopsIfAnswering)
          .filter(home -> !own.hasRoom() && 2L * loads.of(home).lagMillis() < own.lagMillis());
    }
    return loaded.isHome()
        ? bestHome().filter(home -> loads.wasSlowLately(home) && loads.of(home).hasRoom())
        : Optional.empty();
  }

  private Optional<String> bestHome() {
    return bestHome(home ->
        home.equals(context.name()) && sync.isInSync()
            ? OptionalInt.of(audience.laptops().size())
            : peers.mayRedirectTo(home) ? upstreams.laptopsOn(home) : OptionalInt.empty());
  }

  private OptionalInt laptopsIfAnswering(String home) {
    return peers.mayRedirectTo(home)
        ? OptionalInt.of(upstreams.laptopsOn(home).orElse(0))
        : OptionalInt.empty();
  }

  private Optional<String> bestHome(Function<String, OptionalInt> laptopsOn) {
    return HomeAffinity.bestHome(
        loaded.id(),
        context.name(),
        loaded.shard().placement().names(),
        peers.loads()::of,
        laptopsOn);
  }

  /// Where a laptop of `user` that has the story open here should keep its standby, nearest first.
  List<String> standbysFor(String user) {
    List<String> homes = loaded.shard().placement().names();
    boolean isCrowd =
        HomeAffinity.isCrowd(
            loaded.isHome(), audience.laptops().size(), homes, upstreams::laptopsOn);
    List<String> nodes =
        isCrowd
            ? HomeAffinity.inOrder(user, peers.fellows())
            : HomeAffinity.inOrder(loaded.id(), homes);
    return nodes.stream().sorted(Comparator.comparingLong(peers::distanceMillis)).toList();
  }
}
