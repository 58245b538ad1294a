package org.quillhouse.node.delivery;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.Names;
import org.quillhouse.text.edit.Edit;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/// Keeps the [DeliveryProgress] in a row of small internal stories, so that saving it never loads a
/// long one. Every entry is true, and an older one only makes items repeat, so entries need no
/// agreed order. For any thread but the core's.
final class ProgressLog {
  private static final int FULL_ENTRIES = 128;
  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(DeliveryProgress.class)
          .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  private final StatementStore store;

  /// A volume that is known to have been begun, or 0.
  private volatile int begun;

  ProgressLog(StatementStore store) {
    this.store = store;
  }

  DeliveryProgress read() throws InterruptedException, CoreBusyException {
    // Each entry starts with its time.
    return store.read(idOf(lastVolume())).stream()
        .map(Edit.SignOff::statement)
        .max(Comparator.naturalOrder())
        .map(it -> READER.<DeliveryProgress>readValue(it.substring(it.indexOf(' ') + 1)))
        .orElse(new DeliveryProgress(List.of()));
  }

  void save(DeliveryProgress progress, Instant now) throws InterruptedException, CoreBusyException {
    String entry =
        "%016x %s".formatted(now.toEpochMilli(), Json.MAPPER.writeValueAsString(progress));
    if (!Edit.SignOff.isValid(entry)) {
      throw new HttpProblem(413, "Too many customers are behind, each at a place of its own.");
    }
    int last = lastVolume();
    store.enter(idOf(store.read(idOf(last)).size() < FULL_ENTRIES ? last : last + 1), entry);
  }

  /// Takes strides that double while they find volumes, and halve while they do not.
  private int lastVolume() throws InterruptedException, CoreBusyException {
    int last = begun;
    for (int stride = 1; stride > 0; ) {
      boolean isBegun = !store.read(idOf(last + stride)).isEmpty();
      last += isBegun ? stride : 0;
      stride = isBegun ? 2 * stride : stride / 2;
    }
    begun = last;
    return last;
  }

  private static String idOf(int volume) {
    return Names.INTERNAL + "delivered." + volume;
  }
}
