package org.quillhouse.node.signoff;

import static org.quillhouse.node.signoff.item.SignOffKind.KILL;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.node.signoff.item.SignOffSummary;

/// Judges the wire by what editors were told and what customers got, and by nothing else.
final class WireOracle {
  private final Map<String, SignOffSummary> acknowledged = new HashMap<>();
  private final Map<String, SignOffSummary> listed = new HashMap<>();
  private final Set<String> served = new HashSet<>();
  private final Set<String> refused = new HashSet<>();
  private final Set<String> withdrawn = new HashSet<>();
  private final List<String> findings = new ArrayList<>();

  void onShownToEditor(SignOffSummary signOff) {
    acknowledged.put(signOff.id(), signOff);
    if (signOff.withdrawn()) {
      withdrawn.add(signOff.id());
    }
  }

  void onRefused(String id) {
    refused.add(id);
  }

  void onListed(List<SignOffSummary> items, Instant now) {
    for (SignOffSummary item : items) {
      listed.put(item.id(), item);
      served.add(item.id());
      String embargo = item.fields().get("embargo");
      check(embargo == null || !now.isBefore(Instant.parse(embargo)), "listed early", item);
    }
  }

  void onFetched(String id) {
    served.add(id);
  }

  void checkNothingStoppedWasServed() {
    served.forEach(id -> check(!refused.contains(id), "refused, but served", id));
    served.forEach(id -> check(!withdrawn.contains(id), "withdrawn, but served", id));
  }

  void checkRevisionsAndDelivery() {
    for (SignOffSummary signOff : acknowledged.values()) {
      List<SignOffSummary> got = listedOf(signOff.uri());
      boolean isDue =
          signOff.words() != null
              ? !withdrawn.contains(signOff.id())
              : got.stream()
                  .anyMatch(it -> it.words() != null && it.revision() < signOff.revision());
      check(isDue == listed.containsKey(signOff.id()), isDue ? "missed" : "not due", signOff);
      check(!refused.contains(signOff.id()), "both taken and refused", signOff);
      List<SignOffSummary> item =
          acknowledged.values().stream().filter(it -> it.uri().equals(signOff.uri())).toList();
      check(
          item.stream().filter(it -> it.revision() == signOff.revision()).count() == 1,
          "shares its revision",
          signOff);
      check(
          item.stream().filter(it -> signOff.id().equals(it.follows())).count() <= 1,
          "followed twice",
          signOff);
    }
  }

  /// A customer who keeps the highest revision of a killed item is left with a kill.
  void checkKillsAreLast() {
    for (SignOffSummary kill : acknowledged.values()) {
      List<SignOffSummary> got = listedOf(kill.uri());
      int highest = got.stream().mapToInt(SignOffSummary::revision).max().orElse(0);
      check(
          kill.kind() != KILL
              || got.stream().allMatch(it -> it.revision() < highest || it.kind() == KILL),
          "a kill is not the last word",
          got);
    }
  }

  List<String> findings() {
    return findings;
  }

  private List<SignOffSummary> listedOf(String uri) {
    return listed.values().stream().filter(it -> it.uri().equals(uri)).toList();
  }

  private void check(boolean isKept, String what, Object about) {
    if (!isKept) {
      findings.add(what + ": " + about);
    }
  }
}
