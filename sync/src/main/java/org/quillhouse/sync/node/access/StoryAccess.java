package org.quillhouse.sync.node.access;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.text.history.History;

/// What one story's [AccessRecord]s add up to. Immutable, and the same in whatever order they came.
///
/// A record *stands* until another replaces it. A user gets the least that any standing record
/// gives, so a removal beats a grant that was made unaware of it. A story with no record is open,
/// unless it has one of the [PrivateIds].
///
/// The stand-ins for one lost record count as one, which admits all their users and any laptop that
/// has the lost record. Nobody gets more than `write`, or than any of those laptops said that it
/// gave them. Beside a true list only the last applies: see [AccessRecord#admitsOnlyHolders]. The
/// stand-ins end when that record is back.
public final class StoryAccess {
  public static final StoryAccess OPEN = new StoryAccess(Optional.empty(), List.of());

  private final List<AccessRecord> standing;
  private final Set<Long> accountedFor = new HashSet<>();

  /// The lost records of which [AccessRecord#admitsOnlyHolders] is true.
  private final List<Long> onlyForHolders;

  private final Optional<String> ownerTag;
  private final boolean isRestricted;

  private StoryAccess(Optional<String> ownerTag, Collection<AccessRecord> records) {
    var replaced = new HashSet<Long>();
    for (AccessRecord record : records) {
      record.replaces().forEach(it -> replaced.add(AccessRecord.requestOf(it)));
      accountedFor.addAll(record.replaces());
      accountedFor.add(record.id());
    }

    standing =
        records.stream()
            .filter(it ->
                !replaced.contains(AccessRecord.requestOf(it.id()))
                    && !accountedFor.contains(it.standsFor()))
            .distinct()
            .sorted(Comparator.comparingLong(AccessRecord::id))
            .toList();
    onlyForHolders =
        standing.stream()
            .map(AccessRecord::standsFor)
            .distinct()
            .filter(it -> AccessRecord.admitsOnlyHolders(it, standing))
            .toList();
    this.ownerTag = ownerTag.filter(_ -> standing.stream().allMatch(it -> it.standsFor() != 0));
    isRestricted =
        this.ownerTag.isPresent() || standing.stream().anyMatch(it -> !it.lists().isEmpty());
  }

  public static StoryAccess of(String story, Collection<AccessRecord> records) {
    Optional<String> ownerTag = PrivateIds.ownerTagIn(story);
    return ownerTag.isEmpty() && records.isEmpty() ? OPEN : new StoryAccess(ownerTag, records);
  }

  public static StoryAccess in(String story, History history) {
    return of(
        story,
        history.signOffs().stream().filter(AccessRecord::isOne).map(AccessRecord::in).toList());
  }

  public boolean isRestricted() {
    return isRestricted;
  }

  /// They alone give the same levels as all the records do.
  public List<AccessRecord> standing() {
    return standing;
  }

  /// The lists of the standing records that are no stand-ins.
  public List<AccessList> trueLists() {
    return standing.stream()
        .filter(it -> it.standsFor() == 0)
        .flatMap(it -> it.lists().stream())
        .toList();
  }

  /// Whose the story is, while it is private and has no list.
  public Optional<String> ownerTag() {
    return ownerTag;
  }

  /// The record that sets `lists` in place of all that stands.
  public AccessRecord next(long id, String by, long epochMillis, List<AccessList> lists) {
    List<Long> replaces =
        standing.stream()
            .flatMap(it -> Stream.of(it.id(), it.standsFor()))
            .filter(it -> it != 0)
            .distinct()
            .toList();
    return new AccessRecord(id, by, epochMillis, replaces, 0, lists);
  }

  /// A record that gives nobody more than now, whatever replaces those that stand. Empty if `after`
  /// keeps all these lists anyway, or only stand-ins stand.
  ///
  /// @param users among whom a private story's owner is looked for
  public Optional<AccessRecord> keeper(
      StoryAccess after, long id, long epochMillis, Stream<String> users) {
    var lists = new LinkedHashSet<>(trueLists());
    ownerTag.ifPresent(tag ->
        lists.add(
            new AccessList(
                users
                    .distinct()
                    .filter(it -> PrivateIds.ownerTagOf(it).equals(tag))
                    .collect(Collectors.toMap(it -> it, _ -> AccessLevel.MANAGE)),
                Map.of())));
    return AccessRecord.listsOf(after.standing).containsAll(lists)
        ? Optional.empty()
        : Optional.of(
            new AccessRecord(id, Names.ACCESS_USER, epochMillis, List.of(), 0, List.copyOf(lists)));
  }

  /// Whether the record with this id is neither here nor replaced.
  public boolean lacks(long id) {
    return !accountedFor.contains(id);
  }

  public boolean hasStandIns() {
    return standing.stream().anyMatch(it -> it.standsFor() != 0);
  }

  public boolean hasStandIn(long lost, String user) {
    return standing.stream().anyMatch(it -> it.standsFor() == lost && it.by().equals(user));
  }

  public AccessLevel levelOf(Authenticator.Pass pass) {
    return levelOf(pass, List.of());
  }

  /// Anybody may write in an open story, and an admin may manage any.
  ///
  /// @param held the ids of the records that the user's laptop has
  public AccessLevel levelOf(Authenticator.Pass pass, List<Long> held) {
    if (pass.role().includes(UserRole.ADMIN)) {
      return AccessLevel.MANAGE;
    } else if (!isRestricted) {
      return AccessLevel.WRITE;
    } else if (ownerTag.isPresent() && !ownerTag.get().equals(PrivateIds.ownerTagOf(pass.user()))) {
      return AccessLevel.NONE;
    }
    return standing.stream()
        .flatMap(it -> levelsBy(it, pass, held))
        .min(Comparator.naturalOrder())
        .orElse(AccessLevel.MANAGE);
  }

  private Stream<AccessLevel> levelsBy(
      AccessRecord record, Authenticator.Pass pass, List<Long> held) {
    long lost = record.standsFor();
    if (!onlyForHolders.contains(lost)) {
      return levelsOf(pass, record.bindingLists());
    }
    return held.contains(lost) || hasStandIn(lost, pass.user())
        ? Stream.concat(Stream.of(AccessLevel.WRITE), levelsOf(pass, record.bindingLists()))
        : levelsOf(pass, record.lists());
  }

  /// Whether the user may be a writer by the records that their laptop has. One who has a lost
  /// record that does not name them was added by a later one.
  public boolean mayBeWriter(Authenticator.Pass pass, List<Long> held) {
    List<AccessRecord> others =
        standing.stream()
            .filter(it ->
                !held.contains(it.standsFor())
                    || levelsOf(pass, it.bindingLists()).noneMatch(AccessLevel.NONE::equals))
            .toList();
    return new StoryAccess(ownerTag, others).levelOf(pass, held).includes(AccessLevel.WRITE);
  }

  private static Stream<AccessLevel> levelsOf(Authenticator.Pass pass, List<AccessList> lists) {
    return lists.stream().map(it -> it.levelOf(pass));
  }
}
