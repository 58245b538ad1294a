package org.quillhouse.sync.node.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.History;

/// How much of one story each user has written, in bytes and in authors. It follows from the edits
/// in a [StoryReplica], so it needs no place on disk, and replicas with the same edits roughly
/// agree on it. Counting is O(1).
public final class StoryUsageByUser {
  /// The sums for one author, one user or the whole story.
  public static final class Account {
    private long savedBytes;
    private long unsavedBytes;
    private long smallPendingBytes;
    private long largePendingBytes;
    private int savedAuthors;
    private int newAuthors;
    private int quarantinedAuthors;

    /// About the memory that the saved edits take, in the history and in the pages.
    public long savedBytes() {
      return savedBytes;
    }

    /// Their weight, and the objects that keep them.
    long unsavedBytes() {
      return unsavedBytes;
    }

    /// The most that the unsaved edits can come to take once they are saved.
    long pendingBytes(boolean withLargeTransactions) {
      return smallPendingBytes + (withLargeTransactions ? largePendingBytes : 0);
    }

    /// Those with a saved step.
    public int savedAuthors() {
      return savedAuthors;
    }

    /// Those with only unsaved steps.
    int newAuthors() {
      return newAuthors;
    }

    /// Those that have given one id two contents. See `Equivocations`.
    int quarantinedAuthors() {
      return quarantinedAuthors;
    }

    private void addUnsaved(long bytes, long mostBytes, boolean isLarge) {
      unsavedBytes += bytes;
      if (isLarge) {
        largePendingBytes += mostBytes;
      } else {
        smallPendingBytes += mostBytes;
      }
    }

    private void add(Account other, int sign) {
      savedBytes += sign * other.savedBytes;
      savedAuthors += sign * other.savedAuthors;
      newAuthors += sign * other.newAuthors;
    }
  }

  private static final int AUTHOR_PROGRESS_BYTES = 400;

  /// A keystroke is far smaller than the objects that keep it while it is unsaved.
  private static final long UNSAVED_OBJECTS_BYTES = 200;

  private static final Account EMPTY = new Account();

  private final History saved;
  private final Map<String, Account> users = new HashMap<>();
  private final Account total = new Account();

  StoryUsageByUser(History saved) {
    this.saved = saved;
  }

  public Account total() {
    return total;
  }

  public Account of(String user) {
    return users.getOrDefault(user, EMPTY);
  }

  /// Tells `each` the saved bytes of every user.
  public void forEachUser(ObjLongConsumer<String> each) {
    users.forEach((user, account) -> each.accept(user, account.savedBytes));
  }

  /// At least the number of unsaved edits, and more if they are long.
  long mostUnsavedEdits() {
    return total.unsavedBytes / UNSAVED_OBJECTS_BYTES;
  }

  /// Counts `user`'s part of a page.
  void addPacked(String user, long bytes) {
    account(user).savedBytes += bytes;
    total.savedBytes += bytes;
  }

  /// @param sign 1 for an edit that has become unsaved, and -1 for one that no longer is
  void countUnsaved(AuthorProgress progress, AuthorProgress.Unsaved entry, int sign) {
    long bytes = sign * (entry.edit().weight() + UNSAVED_OBJECTS_BYTES);
    long mostBytes = (long) sign * History.mostBytesFor(entry.edit());
    progress.userUsage.addUnsaved(bytes, mostBytes, entry.isLarge());
    total.addUnsaved(bytes, mostBytes, entry.isLarge());
  }

  /// The same for all of `parts`.
  void countUnsaved(AuthorProgress progress, MeasuredParts parts, int graceMillis, int sign) {
    long bytes = sign * unsavedBytesOf(parts);
    progress.userUsage.addUnsaved(bytes, sign * parts.mostBytes(), parts.isLarge(graceMillis));
    total.addUnsaved(bytes, sign * parts.mostBytes(), parts.isLarge(graceMillis));
  }

  static long unsavedBytesOf(MeasuredParts parts) {
    return parts.weight() + UNSAVED_OBJECTS_BYTES * parts.edits().size();
  }

  void countQuarantined(Author author) {
    account(author.user()).quarantinedAuthors++;
    total.quarantinedAuthors++;
  }

  /// Must follow every change to how far `progress` is saved, or to whether it has any steps.
  void recount(AuthorProgress progress) {
    Account own = progress.usage;
    Account user = progress.userUsage;
    user.add(own, -1);
    total.add(own, -1);
    own.savedBytes =
        progress.saved() == 0 ? 0 : AUTHOR_PROGRESS_BYTES + saved.sizeBytes(progress.author);
    own.savedAuthors = progress.saved() > 0 ? 1 : 0;
    own.newAuthors = progress.saved() == 0 && progress.applied() > 0 ? 1 : 0;
    user.add(own, 1);
    total.add(own, 1);
  }

  Account account(String user) {
    return users.computeIfAbsent(user, _ -> new Account());
  }
}
