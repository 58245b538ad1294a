package org.quillhouse.node.search;

import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireItem;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.history.History;

/// Says for the story list's rows which stories are released, embargoed, held or killed. A story's
/// sign-offs are in its own shard, so that is one read of this node's disk, and no index can lag.
/// Like the rest of a row, it shows what is durable here. Any thread may ask.
final class SignOffStates {
  private static final int MAX_REMEMBERED = 1_024;

  /// A live story may have thousands of sign-offs, so they are decoded only when they change.
  private record Remembered(
      long checksum, Instant validUntil, List<WireItem.State> states, Optional<String> sent) {}

  private final RocksDisk disk;
  private final UnaryOperator<String> origins;
  private final SequencedMap<String, Remembered> remembered = new LinkedHashMap<>(16, 0.75f, true);

  /// @param origins gives the id under which a story's sign-offs are kept
  SignOffStates(RocksDisk disk, UnaryOperator<String> origins) {
    this.origins = origins;
    this.disk = disk;
  }

  /// The row, with these users and with what its sign-offs say.
  StorySummary complete(StorySummary row, List<String> present, Instant now) {
    Remembered known = of(row.id(), now);
    return row.with(present, known.states, known.sent);
  }

  private synchronized Remembered of(String story, Instant now) {
    String stored = SignOffs.storedAs(origins.apply(story));
    List<byte[]> batches = disk.readNow(DiskLayout.storyPrefix(stored), DiskLayout::batches);
    if (batches.isEmpty() && checked(stored).isEmpty()) {
      return new Remembered(0, Instant.MAX, List.of(), Optional.empty());
    }
    var checksum = new CRC32C();
    batches.forEach(checksum::update);
    Remembered known = remembered.get(story);
    if (known == null || known.checksum != checksum.getValue() || !now.isBefore(known.validUntil)) {
      known = work(stored, checked(stored), checksum.getValue(), now);
      remembered.put(story, known);
      if (remembered.size() > MAX_REMEMBERED) {
        remembered.pollFirstEntry();
      }
    }
    return known;
  }

  /// Throws if they do not match their digest. That decodes them, so it is not done for each row.
  private List<byte[]> checked(String stored) {
    return disk.readStoryNow(stored, DiskLayout::batches);
  }

  List<WireItem.State> statesOf(String story, Instant now) {
    return of(story, now).states;
  }

  /// Each state that an item of this ledger has at any time, unless it gets another entry.
  List<WireItem.State> statesEverIn(String stored) {
    SignOffs signOffs = SignOffs.in(stored, StatementLog.statementsIn(historyOf(checked(stored))));
    return Stream.of(Instant.EPOCH, Instant.MAX)
        .flatMap(at -> signOffs.itemsWithWords(at).stream())
        .map(WireItem::state)
        .toList();
  }

  /// Whether customers may use one of the story's items, now or when its embargo ends.
  boolean isOnWire(String story) {
    List<WireItem.State> states = of(story, Instant.now()).states;
    return states.contains(WireItem.State.RELEASED) || states.contains(WireItem.State.EMBARGOED);
  }

  /// A log may repeat what its snapshot has.
  private static History historyOf(List<byte[]> batches) {
    var history = new History();
    batches.forEach(batch -> Batch.decode(batch, Integer.MAX_VALUE).forEach(history::apply));
    return history;
  }

  private static Remembered work(String stored, List<byte[]> batches, long checksum, Instant now) {
    SignOffs signOffs = SignOffs.in(stored, StatementLog.statementsIn(historyOf(batches)));
    List<WireItem> items = signOffs.itemsWithWords(now);
    return new Remembered(
        checksum,
        items.stream()
            .map(WireItem::until)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(Instant.MAX),
        items.stream().map(WireItem::state).distinct().sorted().toList(),
        signOffs.lastSentWhole());
  }
}
