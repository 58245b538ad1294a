package org.quillhouse.sync.node.serving;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.text.codec.MalformedException;

/// Who has a story open, and where their carets are. Nothing here is stored or promised.
///
/// Updates take the same path as edits, from a laptop's node to the homes and on to their guests,
/// but only five times a second, and the [PresenceFeed] passes them on to laptops. A node renews
/// its own laptops now and then, and what nobody renews expires. Only a user's first few windows
/// are shown, counting those that have lately closed, so that nobody can flood the others with
/// updates.
public final class PresenceTable {
  private static final int FLUSH_MILLIS = 200;
  private static final int RENEW_MILLIS = 10_000;
  private static final int EXPIRE_MILLIS = 25_000;
  private static final int MAX_PRESENCES = 20_000;
  private static final byte[] GONE = {};

  /// @param via the subscription of the laptop or of its node; null if a home passed it on
  private record Entry(Presence presence, @Nullable Subscriber via, long heardMillis) {
    boolean isGone() {
      return presence.presenceBytes().length == 0;
    }

    boolean isLocal() {
      return via instanceof LaptopSubscriber;
    }
  }

  private final Audience audience;
  private final Upstreams upstreams;
  private final NodeContext context;
  private final Quotas quotas;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private final Map<String, Integer> entriesOfUser = new HashMap<>();
  private final Map<Subscriber, Long> keysOfLaptops = new LinkedHashMap<>();
  private final Map<Long, Entry> forNodes = new LinkedHashMap<>();
  private final PresenceFeed forLaptops = new PresenceFeed();
  private final Predicate<String> hasWritten;
  private final CoalescingTimer flushing;

  PresenceTable(
      Audience audience,
      Upstreams upstreams,
      NodeContext context,
      Quotas quotas,
      Predicate<String> hasWritten) {
    this.hasWritten = hasWritten;
    this.audience = audience;
    this.upstreams = upstreams;
    this.context = context;
    this.quotas = quotas;
    this.flushing = new CoalescingTimer(context.clock(), this::flush);
  }

  void onHere(LaptopSubscriber laptop, byte[] presenceBytes) {
    if (presenceBytes.length == 0 || presenceBytes.length > Protocol.MAX_PRESENCE_BYTES) {
      throw new MalformedException("a presence of " + presenceBytes.length + " bytes");
    }
    Long key = keysOfLaptops.get(laptop);
    if (key == null) {
      key = context.random().nextLong();
      keysOfLaptops.put(laptop, key);
      forLaptops.add(laptop, key);
      flushing.runWithin(FLUSH_MILLIS);
    }
    Entry old = entries.get(key);
    int revision = old == null ? 0 : old.presence().revision() + 2;
    put(new Presence(key, revision, laptop.caller(), presenceBytes), laptop);
  }

  void onAnnounce(NodeSubscriber from, List<Presence> presences) {
    presences.forEach(presence -> put(presence, from));
  }

  public void hear(List<Presence> presences) {
    presences.forEach(presence -> put(presence, null));
  }

  /// Marks as gone everyone who was present through `subscriber`. That takes an odd revision, so
  /// that any renewal, which is even, overrules it.
  void onLeft(Subscriber subscriber) {
    Long key = keysOfLaptops.remove(subscriber);
    if (subscriber instanceof LaptopSubscriber laptop) {
      forLaptops.remove(laptop);
      Entry entry = key == null ? null : entries.get(key);
      if (entry != null) {
        revise(entry, 1, GONE);
      }
    } else {
      present().stream()
          .filter(entry -> entry.via() == subscriber)
          .forEach(e -> revise(e, 1, GONE));
    }
  }

  public void announceAgain() {
    present().stream().filter(Entry::isLocal).forEach(this::renew);
  }

  void sendAll(NodeSubscriber subscriber) {
    send(subscriber, present().stream().map(Entry::presence).toList());
  }

  List<String> users() {
    return present().stream().map(entry -> entry.presence().user()).distinct().toList();
  }

  public void sweep() {
    long now = context.clock().nowMillis();
    for (Entry entry : List.copyOf(entries.values())) {
      long age = now - entry.heardMillis();
      if (entry.isLocal() && !entry.isGone() && age >= RENEW_MILLIS) {
        renew(entry);
      } else if (age >= EXPIRE_MILLIS) {
        Presence was = entry.presence();
        entries.remove(was.key());
        entriesOfUser.computeIfPresent(was.user(), (_, count) -> count == 1 ? null : count - 1);
        if (!entry.isGone()) {
          tellLaptops(new Presence(was.key(), was.revision() + 1, was.user(), GONE));
        }
      }
    }
  }

  private List<Entry> present() {
    return entries.values().stream().filter(entry -> !entry.isGone()).toList();
  }

  private void renew(Entry entry) {
    revise(entry, 2, entry.presence().presenceBytes());
  }

  private void revise(Entry entry, int step, byte[] presenceBytes) {
    Presence was = entry.presence();
    put(new Presence(was.key(), was.revision() + step, was.user(), presenceBytes), entry.via());
  }

  private void put(Presence presence, @Nullable Subscriber via) {
    Entry old = entries.get(presence.key());
    boolean isNews =
        old == null ? hasRoomFor(presence.user()) : presence.revision() > old.presence().revision();
    // Only this node speaks for its own laptops, whatever a home that lost its subscription has
    // concluded.
    if (!isNews || (old != null && old.isLocal() && via != old.via())) {
      return;
    }
    var entry = new Entry(presence, via, context.clock().nowMillis());
    if (entries.put(presence.key(), entry) == null) {
      entriesOfUser.merge(presence.user(), 1, Integer::sum);
    }
    if (via != null) {
      forNodes.put(presence.key(), entry);
      flushing.runWithin(FLUSH_MILLIS);
    }
    boolean hasBegunToWrite =
        forLaptops.isAmongOthers(presence.key()) && hasWritten.test(presence.user());
    if (hasBegunToWrite
        || !Arrays.equals(
            presence.presenceBytes(), old == null ? GONE : old.presence().presenceBytes())) {
      tellLaptops(presence);
    }
  }

  private boolean hasRoomFor(String user) {
    if (entriesOfUser.getOrDefault(user, 0) >= quotas.valueOf(Limit.WINDOWS_PER_STORY)) {
      quotas.refuse(Limit.WINDOWS_PER_STORY, user);
      return false;
    }
    return entries.size() < MAX_PRESENCES;
  }

  private void tellLaptops(Presence presence) {
    forLaptops.put(presence, hasWritten.test(presence.user()));
    flushing.runWithin(FLUSH_MILLIS);
  }

  private void flush() {
    var local = forNodes.values().stream().filter(Entry::isLocal).map(Entry::presence).toList();
    if (!local.isEmpty()) {
      upstreams.announce(local);
    }
    var all = forNodes.values().stream().map(Entry::presence).toList();
    audience.nodes().stream()
        .filter(subscriber -> !subscriber.isFromHome())
        .forEach(guest -> send(guest, all));
    forNodes.clear();
    if (forLaptops.send()) {
      flushing.runWithin(FLUSH_MILLIS);
    }
  }

  private static void send(NodeSubscriber subscriber, List<Presence> presences) {
    if (!presences.isEmpty()) {
      subscriber.send(new Reply.Presences(subscriber.id(), presences));
    }
  }
}
