package org.quillhouse.sync.node.access;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.node.env.LossStamp;

/// The list that `quillhouse confirm` offers for a story that is closed, or has claims (R21).
///
/// It gives nobody more than each of these did: what stood at the loss, what laptops have returned
/// since, and what they claim. So a removal counts whenever it was made, and a grant that only some
/// of them have is left for a person to make again.
///
/// @param lists one, or none if the story is to be open
/// @param lostGrants what the latest of the lost lists give beyond that
/// @param takenBack what other lists gave, and a later one took back
/// @param claims the pending ones, all of which the new record accounts for
public record ListProposal(
    StoryAccess access,
    List<AccessList> lists,
    AccessList lostGrants,
    AccessList takenBack,
    List<LostList.Claimed> claims) {

  /// Empty if nothing of the story waits for an admin.
  ///
  /// @param records all that the story has
  /// @param isIgnored tells the users whose claims are taken for lies
  public static Optional<ListProposal> of(
      String story,
      Collection<AccessRecord> records,
      List<LostList> notes,
      LossStamp loss,
      Predicate<String> isIgnored) {
    StoryAccess access = StoryAccess.of(story, records, loss);
    List<LostList.Claimed> claims =
        ofKind(LostList.Claimed.class, notes).filter(it -> it.isPendingIn(access)).toList();
    if (!access.isClosed() && claims.isEmpty()) {
      return Optional.empty();
    }

    List<LostList.Returned> returns = ofKind(LostList.Returned.class, notes).toList();
    Set<Long> ids = idsThatCount(access, returns);
    List<AccessRecord> counted = records.stream().filter(it -> ids.contains(it.id())).toList();
    var known = new ArrayList<AccessList>();
    var claimed = new ArrayList<AccessList>();
    for (AccessRecord record : counted) {
      if (record.standsFor() == 0) {
        known.addAll(record.lists());
      } else {
        // An earlier release stored a claim so, after a list of only the claimant.
        record.lists().stream().skip(1).forEach(claimed::add);
      }
    }
    List<LostList.Claimed> believed =
        claims.stream().filter(it -> !isIgnored.test(it.by())).toList();
    believed.forEach(it -> claimed.addAll(it.lists()));
    boolean hadNoRecord =
        counted.isEmpty()
            || returns.stream()
                .anyMatch(it -> it.stood().isEmpty() && it.ids().stream().anyMatch(ids::contains));
    if (hadNoRecord) {
      PrivateIds.ownerTagIn(story).ifPresent(it -> known.add(ownersList(it, records, claims)));
    }

    List<AccessList> all = Stream.concat(known.stream(), claimed.stream()).toList();
    // Anybody may write in an open story, so a list that may be made up gives no more than that.
    AccessList common =
        AccessList.commonTo(all).atMost(known.isEmpty() ? AccessLevel.WRITE : AccessLevel.MANAGE);
    AccessList lostGrants =
        AccessList.unionOf(latestLostLists(access, returns, believed)).beyond(common);
    return Optional.of(
        new ListProposal(
            access,
            all.isEmpty() && access.lists().isEmpty() ? List.of() : List.of(common),
            lostGrants,
            AccessList.unionOf(all).beyond(AccessList.unionOf(List.of(common, lostGrants))),
            claims));
  }

  /// The standing records, and those that stood before any of them was returned.
  private static Set<Long> idsThatCount(StoryAccess access, List<LostList.Returned> returns) {
    var ids = new LinkedHashSet<Long>();
    access.standing().forEach(it -> ids.add(it.id()));
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (LostList.Returned returned : returns) {
        hasGrown |= returned.ids().stream().anyMatch(ids::contains) && ids.addAll(returned.stood());
      }
    }
    return ids;
  }

  /// Those that laptops have returned or claimed, unless one is known to have been replaced.
  private static List<AccessList> latestLostLists(
      StoryAccess access, List<LostList.Returned> returns, List<LostList.Claimed> claims) {
    var replaced = new HashSet<Long>();
    claims.forEach(it -> replaced.addAll(it.earlier()));
    return Stream.concat(
            access.standing().stream()
                .filter(record -> returns.stream().anyMatch(it -> it.ids().contains(record.id())))
                .map(AccessRecord::lists),
            claims.stream().filter(it -> !replaced.contains(it.id())).map(LostList.Claimed::lists))
        .flatMap(List::stream)
        .toList();
  }

  /// A private id has only a digest of its owner's name, so that is looked for among those at hand.
  private static AccessList ownersList(
      String ownerTag, Collection<AccessRecord> records, List<LostList.Claimed> claims) {
    Stream<AccessList> lists =
        Stream.concat(
            records.stream().flatMap(it -> it.lists().stream()),
            claims.stream().flatMap(it -> it.lists().stream()));
    return new AccessList(
        Stream.of(
                records.stream().map(AccessRecord::by),
                claims.stream().map(LostList::by),
                lists.flatMap(it -> it.users().keySet().stream()))
            .flatMap(it -> it)
            .distinct()
            .filter(it -> PrivateIds.ownerTagOf(it).equals(ownerTag))
            .collect(Collectors.toMap(it -> it, _ -> AccessLevel.MANAGE)),
        Map.of());
  }

  private static <T> Stream<T> ofKind(Class<T> kind, List<LostList> notes) {
    return notes.stream().filter(kind::isInstance).map(kind::cast);
  }

  /// The record that puts this in force.
  public AccessRecord record(long id, String by, long epochMillis) {
    List<Long> replaces =
        Stream.concat(
                access.standing().stream().map(AccessRecord::id),
                claims.stream().map(LostList.Claimed::digest))
            .distinct()
            .toList();
    return new AccessRecord(id, by, epochMillis, replaces, 0, lists, access.loss());
  }
}
