package org.quillhouse.cli.delivery;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.quillhouse.node.signoff.item.SignOffSummary;

/// A customer's wire system as `docs/integrate/wire.md` asks for it: the highest revision of each
/// item stands.
final class ModelCustomer {
  private final Map<String, SignOffSummary> standing = new HashMap<>();

  /// Of two with one revision, it keeps the one that it has.
  void take(SignOffSummary item) {
    standing.merge(
        item.uri(), item, BinaryOperator.maxBy(Comparator.comparingInt(SignOffSummary::revision)));
  }

  /// Whether the id of what stands of this item ends so.
  boolean standsOn(String uri, String suffix) {
    return Optional.ofNullable(standing.get(uri))
        .filter(it -> it.id().endsWith(suffix))
        .isPresent();
  }

  /// The words of this item that it is using.
  Optional<SignOffSummary> wordsOf(String uri) {
    return Optional.ofNullable(standing.get(uri)).filter(it -> it.kind().hasWords());
  }
}
