package org.quillhouse.sync.node.access;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.text.history.History;

/// What one story's [AccessRecord]s add up to. Immutable, and the same in whatever order they came.
///
/// A record *stands* until another replaces it. A user gets the least that any standing record
/// gives, so a removal beats a grant that was made unaware of it. A story with no record is open,
/// unless it has one of the [PrivateIds].
///
/// A record from before the story's last loss may have a lost successor, so it grants nothing.
/// While one stands the story is *closed* to all but admins, unless it takes nothing from a list
/// that was set since (R21).
public final class StoryAccess {
  public static final StoryAccess OPEN =
      new StoryAccess(Optional.empty(), List.of(), LossStamp.NONE);

  private final List<AccessRecord> standing;
  private final List<AccessList> lists;
  private final Set<Long> accountedFor = new HashSet<>();
  private final Optional<String> ownerTag;
  private final LossStamp loss;
  private final boolean isClosed;

  private StoryAccess(Optional<String> ownerTag, Collection<AccessRecord> records, LossStamp loss) {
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
    lists = standing.stream().flatMap(it -> it.lists().stream()).toList();
    this.ownerTag = ownerTag.filter(_ -> standing.isEmpty());
    this.loss = loss;
    boolean wasEverRestricted =
        ownerTag.isPresent()
            || !lists.isEmpty()
            || standing.stream().anyMatch(AccessRecord::followsOthers);
    isClosed = wasEverRestricted && !standing.stream().allMatch(this::isSettled);
  }

  /// @param loss the story's last. With [LossStamp#NONE] no story is closed.
  public static StoryAccess of(String story, Collection<AccessRecord> records, LossStamp loss) {
    return new StoryAccess(PrivateIds.ownerTagIn(story), records, loss);
  }

  public static StoryAccess in(String story, History history, LossStamp loss) {
    return of(story, AccessRecord.allIn(history), loss);
  }

  private boolean isSettled(AccessRecord record) {
    return isSinceLoss(record)
        || standing.stream().anyMatch(it -> isSinceLoss(it) && record.admitsAllOf(it));
  }

  /// Whether any member of staff is kept out.
  public boolean isRestricted() {
    return isClosed || ownerTag.isPresent() || !lists.isEmpty();
  }

  /// Whether only admins may use the story, until one of them sets or confirms its list.
  public boolean isClosed() {
    return isClosed;
  }

  /// The story's last.
  public LossStamp loss() {
    return loss;
  }

  public boolean isSinceLoss(AccessRecord record) {
    return !loss.isAfter(record.stamp());
  }

  /// They alone give the same levels as all the records do.
  public List<AccessRecord> standing() {
    return standing;
  }

  /// Those of the standing records. A user must be on all of them.
  public List<AccessList> lists() {
    return lists;
  }

  /// Whose the story is, while it is private and has no list.
  public Optional<String> ownerTag() {
    return ownerTag;
  }

  /// The record that sets `newLists` in place of all that stands.
  public AccessRecord next(long id, String by, long epochMillis, List<AccessList> newLists) {
    List<Long> replaces = standing.stream().map(AccessRecord::id).distinct().toList();
    return new AccessRecord(id, by, epochMillis, replaces, 0, newLists, loss);
  }

  /// Whether the record with this id is neither here nor replaced.
  public boolean lacks(long id) {
    return !accountedFor.contains(id);
  }

  /// Anybody may write in an open story, and an admin may manage any.
  public AccessLevel levelOf(Authenticator.Pass pass) {
    if (pass.role().includes(UserRole.ADMIN)) {
      return AccessLevel.MANAGE;
    } else if (isClosed) {
      return AccessLevel.NONE;
    } else if (ownerTag.isPresent()) {
      return ownerTag.get().equals(PrivateIds.ownerTagOf(pass.user()))
          ? AccessLevel.MANAGE
          : AccessLevel.NONE;
    }
    return lists.stream()
        .map(it -> it.levelOf(pass))
        .min(Comparator.naturalOrder())
        .orElse(AccessLevel.WRITE);
  }

  /// Whether the story is closed to a user whom a standing record let in. Such a user knows of the
  /// story, and so may be told why.
  public boolean keepsWaiting(Authenticator.Pass pass) {
    return isClosed
        && levelOf(pass) == AccessLevel.NONE
        && standing.stream()
            .anyMatch(
                it -> it.lists().stream().noneMatch(l -> l.levelOf(pass) == AccessLevel.NONE));
  }
}
