package org.quillhouse.node.delivery;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.customer.FeedPlace;

/// How far each customer has been pushed. Most are at the same place, which is then stored once.
public record DeliveryProgress(List<Group> groups) {
  /// A customer has taken everything before `place`, except what it is `owed`.
  public record Checkpoint(FeedPlace place, List<FeedRoutes.Push> owed) {}

  /// @param owed is missing from what 0.2.0 stored
  public record Group(
      FeedPlace place, @Nullable List<FeedRoutes.Push> owed, List<String> customers) {}

  public static DeliveryProgress of(Map<String, Checkpoint> checkpoints) {
    var customers = new LinkedHashMap<Checkpoint, List<String>>();
    checkpoints.forEach(
        (name, it) -> customers.computeIfAbsent(it, _ -> new ArrayList<>()).add(name));
    return new DeliveryProgress(
        customers.entrySet().stream()
            .map(it -> new Group(it.getKey().place, it.getKey().owed, it.getValue()))
            .toList());
  }

  public SortedMap<String, Checkpoint> byCustomer() {
    var all = new TreeMap<String, Checkpoint>();
    for (Group group : groups) {
      var checkpoint =
          new Checkpoint(group.place, Objects.requireNonNullElse(group.owed, List.of()));
      group.customers.forEach(name -> all.put(name, checkpoint));
    }
    return all;
  }
}
