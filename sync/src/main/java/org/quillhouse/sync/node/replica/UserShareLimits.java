package org.quillhouse.sync.node.replica;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.text.edit.Edit;

/// Shares one story's bytes and authors among its users (R17), by one rule: **a user may have seven
/// eighths of what the others leave.** Reporters share seven eighths of each limit in that way, and
/// editors the whole. So a feed robot can write nearly the largest story alone, nobody can fill
/// one, and it is always the user with the most who is refused first.
///
/// It judges what a laptop or a guest offers, before that is applied. What another home has taken,
/// and what is saved, is never judged. So replicas that count a little differently still converge.
public final class UserShareLimits {
  /// Why some edits may not be taken.
  ///
  /// @param retryable whether they may fit once this user's unsaved edits are saved
  public record Excess(Limit limit, boolean retryable) {}

  /// A home that is cut off lets edits in by an old count, and the others must take them later. So
  /// a user's unsaved edits may be only this fraction of their room: two such homes then add less
  /// than the eighth that the user leaves.
  private static final int ROOM_PER_UNSAVED = 16;

  /// An edit below this does not wait for its user's large transactions, so typing follows a paste.
  private static final int LARGE_BYTES = 64 << 10;

  private final StoryReplica replica;
  private final long maxBytes;
  private final long maxAuthors;
  private final long maxDisputes;
  private final Set<String> editors = new LinkedHashSet<>();

  public UserShareLimits(StoryReplica replica, Quotas quotas) {
    this.replica = replica;
    maxBytes = quotas.valueOf(Limit.BYTES_PER_STORY);
    maxAuthors = quotas.valueOf(Limit.AUTHORS_PER_STORY);
    maxDisputes = quotas.valueOf(Limit.DISPUTES_PER_STORY);
  }

  /// The users whose edits have been given an editor's share, here or on a guest that said so.
  public Collection<String> editors() {
    return editors;
  }

  /// Returns whether the user was not yet known as an editor.
  public boolean addEditor(String user) {
    return editors.add(user);
  }

  /// Judges one transaction, and returns null if it may be taken.
  public @Nullable Excess judge(MeasuredParts parts, boolean byEditor) {
    Edit last = parts.edits().getLast();
    int known = replica.count(last.author());
    // Only nodes make sign-offs, and a full story must still be able to go out.
    if (last.end() <= known || last instanceof Edit.SignOff) {
      return null;
    }
    if (byEditor && last.author().user().equals(AccessPolicy.ARCHIVE_USER)) {
      return null;
    }
    // Other users' scripts wait for this step. Its opening has been paid for.
    if (parts.edits().size() == 1
        && PutField.isCancellation(last)
        && replica.lastStepOf(last.author()).filter(PutField::isOpening).isPresent()) {
      return null;
    }
    StoryUsageByUser.Account own = replica.usage().of(last.author().user());
    StoryUsageByUser.Account all = replica.usage().total();
    // Each dispute holds up the story's readers for a moment, and its quarantine is kept for good.
    if (own.quarantinedAuthors() >= maxDisputes) {
      return new Excess(Limit.DISPUTES_PER_STORY, false);
    }
    long bytes = parts.mostBytes();
    long bytesLeft = roomLeft(maxBytes, byEditor, own.savedBytes(), all.savedBytes()) - bytes;
    long authorsLeft = roomLeft(maxAuthors, byEditor, own.savedAuthors(), all.savedAuthors()) - 1;
    if (bytesLeft < 0) {
      return new Excess(Limit.BYTES_PER_STORY, false);
    } else if (known == 0 && authorsLeft < 0) {
      return new Excess(Limit.AUTHORS_PER_STORY, false);
    }
    if (bytesLeft < ROOM_PER_UNSAVED * own.pendingBytes(bytes >= LARGE_BYTES)) {
      return new Excess(Limit.BYTES_PER_STORY, true);
    } else if (known == 0 && authorsLeft < (long) ROOM_PER_UNSAVED * own.newAuthors()) {
      return new Excess(Limit.AUTHORS_PER_STORY, true);
    }
    return null;
  }

  /// Whether a node may write `more` notes on a reporter's changes of the embargo. Each has an
  /// author of its own, which counts as the reporter's. So does any that is still unsaved.
  public boolean hasRoomForNotes(String reporter, long saved, int more) {
    long added = (long) more + replica.usage().of(Embargoes.NOTE_USER).newAuthors();
    long own = replica.usage().of(reporter).savedAuthors() + saved;
    return roomLeft(maxAuthors, false, own, replica.usage().total().savedAuthors()) >= added;
  }

  /// How much more a user may have who has `own` of `all`. It may be negative.
  private static long roomLeft(long limit, boolean byEditor, long own, long all) {
    long others = all - own;
    return sevenEighths((byEditor ? limit : sevenEighths(limit)) - others) - own;
  }

  private static long sevenEighths(long amount) {
    return amount - amount / 8;
  }
}
