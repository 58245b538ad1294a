package org.quillhouse.cli.delivery;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.random.RandomGenerator;

/// The [PostedItem]s of one turn: all that some customer is to be tried with again, and the latest
/// others. For any thread.
final class PostedItems {
  private static final int MOST_IDLE = 2_000;

  private record Open(PostedItem item, Set<String> customers) {}

  private final RandomGenerator random = new SecureRandom();
  private final long deliverer = random.nextLong();
  private final Map<String, Open> openByUri = new HashMap<>();
  private final SequencedMap<String, PostedItem> idleByUri = new LinkedHashMap<>();

  /// It is kept at least until [#closeFor], since it knows how long the customer has waited.
  synchronized PostedItem openFor(String customer, String uri) {
    Open open = openByUri.computeIfAbsent(uri, _ -> new Open(idleOrNew(uri), new HashSet<>()));
    open.customers.add(customer);
    return open.item;
  }

  synchronized void closeFor(String customer, String uri) {
    Open open = openByUri.get(uri);
    if (open != null && open.customers.remove(customer) && open.customers.isEmpty()) {
      openByUri.remove(uri);
      idleByUri.putLast(uri, open.item);
      if (idleByUri.size() > MOST_IDLE) {
        idleByUri.pollFirstEntry();
      }
    }
  }

  private PostedItem idleOrNew(String uri) {
    return Objects.requireNonNullElseGet(
        idleByUri.remove(uri), () -> new PostedItem(deliverer, random.nextLong()));
  }
}
