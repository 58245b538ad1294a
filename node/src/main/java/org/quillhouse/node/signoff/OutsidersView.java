package org.quillhouse.node.signoff;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.quillhouse.node.signoff.item.Fate;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireItem;

/// A story's sign-offs, for an editor whom its list does not let sign. They may hold or kill an
/// item that they have signed, or that customers may have had. They are shown only sign-offs that
/// are out, and their own.
record OutsidersView(SignOffs signOffs, String user) {
  /// @param follows a sign-off's id, or an item's `uri`
  /// @param mayBeLost whether a restore or a rebuild may have taken items that customers have
  boolean mayStop(String follows, boolean mayBeLost) {
    Optional<String> first = signOffs.firstReleaseIn(follows);
    List<String> known = signOffs.idsInItemOf(first.orElse(follows));
    return known.isEmpty() ? mayBeLost && first.isPresent() : known.stream().anyMatch(this::maySee);
  }

  private boolean maySee(String id) {
    return signOffs.find(id).filter(it -> it.by().equals(user) || mayBeOut(id)).isPresent();
  }

  /// Each item is shown by the last sign-off that they may see, and says whether it is stopped.
  SignOffListing listAt(Instant now) {
    List<SignOffSummary> shown =
        signOffs.ids().stream().filter(this::maySee).map(this::summaryOf).toList();
    var items = new LinkedHashMap<String, WireItem>();
    shown.forEach(it -> items.put(it.uri(), itemOf(it, now)));
    return new SignOffListing(now, shown, List.copyOf(items.values()), "", false);
  }

  /// A stop that they may not see comes without its signer and its reason.
  SignOffSummary summaryOf(String id) {
    SignOffSummary whole = signOffs.summaryOf(id);
    SignOffSummary it =
        whole.by().equals(user)
            ? whole
            : signOffs.summaryOf(signOffs.forCustomers(id)).forCustomers();
    boolean isShown = maySee(id);
    return new SignOffSummary(
        id,
        it.story(),
        it.uri(),
        it.revision(),
        it.kind(),
        it.follows(),
        isShown ? it.by() : "",
        it.signedAt(),
        it.words(),
        it.excerpt(),
        it.fields(),
        isShown ? it.reason() : "",
        it.followedBy().stream().filter(this::maySee).toList(),
        it.conflictsWith().stream().filter(this::maySee).toList(),
        it.withdrawn());
  }

  private WireItem itemOf(SignOffSummary last, Instant now) {
    WireItem item = signOffs.itemOf(last.id(), now);
    boolean waitsUnseen =
        item.state() == WireItem.State.EMBARGOED && !item.latest().equals(last.id());
    return new WireItem(
        item.uri(),
        last.id(),
        waitsUnseen ? WireItem.State.RELEASED : item.state(),
        waitsUnseen ? null : item.until(),
        item.tooLate().stream().filter(this::maySee).toList(),
        item.keptIn() && item.latest().equals(last.id()));
  }

  private boolean mayBeOut(String id) {
    return signOffs.fateOf(id).orElseThrow().compareTo(Fate.IN_DOUBT) >= 0;
  }
}
