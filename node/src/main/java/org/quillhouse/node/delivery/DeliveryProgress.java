package org.quillhouse.node.delivery;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quillhouse.node.signoff.customer.FeedPlace;

/// How far each customer has been pushed. Most are at the same place, which is then stored once.
public record DeliveryProgress(List<Group> groups) {
  public record Group(FeedPlace place, List<String> customers) {}

  public static DeliveryProgress of(Map<String, FeedPlace> places) {
    var customers = new LinkedHashMap<FeedPlace, List<String>>();
    places.forEach(
        (name, place) -> customers.computeIfAbsent(place, _ -> new ArrayList<>()).add(name));
    return new DeliveryProgress(
        customers.entrySet().stream().map(it -> new Group(it.getKey(), it.getValue())).toList());
  }

  public Optional<FeedPlace> placeOf(String customer) {
    return groups.stream()
        .filter(it -> it.customers.contains(customer))
        .map(Group::place)
        .findFirst();
  }
}
