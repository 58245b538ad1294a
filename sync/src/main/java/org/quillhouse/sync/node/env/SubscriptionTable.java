package org.quillhouse.sync.node.env;

import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One connection's subscriptions by their numbers, in the order in which they opened.
///
/// Every message is looked up here, and a hash map's entry and key are two more reads of cold
/// memory, one after the other. So a subscription is also kept in an array, at its number's last
/// bits. Numbers that collide only fall back on the map. For the node's thread.
public final class SubscriptionTable<S extends SubscriptionTable.Numbered> {
  public interface Numbered {
    int id();
  }

  private static final int PLACES_EACH = 4;

  private final Map<Integer, S> all = new LinkedHashMap<>();
  private @Nullable Numbered[] recent = new Numbered[PLACES_EACH];

  @SuppressWarnings("unchecked") // Only values of the map are put in the array.
  public @Nullable S get(int id) {
    int place = id & (recent.length - 1);
    Numbered found = recent[place];
    if (found == null || found.id() != id) {
      found = all.get(id);
      if (found != null) {
        recent[place] = found;
      }
    }
    return (S) found;
  }

  /// Returns false, and adds nothing, if its number is in use. That number must not change while
  /// the subscription is here.
  public boolean add(S subscription) {
    if (PLACES_EACH * all.size() >= recent.length) {
      recent = new Numbered[2 * recent.length];
    }
    return all.putIfAbsent(subscription.id(), subscription) == null;
  }

  public @Nullable S remove(int id) {
    recent[id & (recent.length - 1)] = null;
    return all.remove(id);
  }

  public void clear() {
    all.clear();
    Arrays.fill(recent, null);
  }

  public Collection<S> values() {
    return all.values();
  }
}
