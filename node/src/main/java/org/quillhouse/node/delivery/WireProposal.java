package org.quillhouse.node.delivery;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.PushRevocation;
import org.quillhouse.node.signoff.customer.WireLoss;
import org.quillhouse.node.signoff.item.SignedText;

/// What `confirm` would put in force for the wire.
///
/// @param backedUpAt the time before which a restore has everything. A rebuild has none.
/// @param unasked a question that the restore has left to the admin
/// @param dropped a line for each request whose verdict is lost
/// @param records all that would be in force, by name
/// @param revoked those of them whose pushes would have ended
/// @param tag stays the same for as long as that would, also while it is being put in force
public record WireProposal(
    Instant lostAt,
    @Nullable Instant backedUpAt,
    @Nullable String unasked,
    List<String> dropped,
    List<Line> records,
    List<String> revoked,
    String tag) {
  /// @param isPutBack whether the cluster has lost it, and only the operator's folder has it
  /// @param noted what that folder has instead, if the cluster had that and then another
  public record Line(Customer customer, boolean isPutBack, Customer.@Nullable Terms noted) {}

  /// @param histories each customer's records in the cluster, the present one last
  /// @param noted each customer's record as the last `customer set` in the operator's folder left
  ///   it
  static WireProposal of(
      Rebuilds.Loss loss,
      WireLoss wire,
      Map<String, List<Customer>> histories,
      List<Customer> noted,
      Function<String, PushRevocation> revocations) {
    List<String> dropped = wire.dropped();
    List<Line> records = linesOf(histories, noted);
    List<String> revoked =
        records.stream()
            .map(it -> it.customer.terms().name())
            .filter(it -> revocations.apply(it).endsPushes())
            .toList();
    List<List<Object>> settings =
        records.stream()
            .map(it -> List.<Object>of(it.customer.terms(), it.customer.secret()))
            .toList();
    String tag =
        SignedText.sha256Of(
            Json.MAPPER.writeValueAsString(List.of(loss.rebuild(), dropped, settings, revoked)));
    return new WireProposal(
        loss.at(),
        wire.backedUpAt().orElse(null),
        wire.unasked().orElse(null),
        dropped,
        records,
        revoked,
        tag);
  }

  static List<Line> linesOf(Map<String, List<Customer>> histories, List<Customer> noted) {
    var records = new TreeMap<String, Line>();
    histories.forEach((name, all) -> records.put(name, new Line(all.getLast(), false, null)));
    for (Customer note : noted) {
      String name = note.terms().name();
      List<Customer> all = histories.getOrDefault(name, List.of());
      if (all.stream().noneMatch(note::isSetLike)) {
        records.put(name, new Line(note, true, null));
      } else if (!all.getLast().isSetLike(note)) {
        records.put(name, new Line(all.getLast(), false, note.terms()));
      }
    }
    return List.copyOf(records.values());
  }
}
