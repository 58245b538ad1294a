package org.quillhouse.sync.node.saving;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.Meters;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.MeasuredParts;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.PartialTransaction;

/// The transactions that have been offered to this node in part. They wait here, outside their
/// stories and only in memory, so no read, vote or other author ever waits for one (R7).
///
/// A laptop's upload outlives its subscription. A later subscription takes it up by offering the
/// same first edit and fingerprint, so parts of two different transactions are never joined by
/// accident. Uploads are bounded for each user and for the node. A full node gives up one that has
/// gone silent, or else the largest of those that are last by [UploadPriorities]. That loses
/// nothing, since the sender has it. For the node's thread.
public final class PartialUploads {
  /// A little more than the largest transaction that a laptop makes. Nothing larger is ever saved.
  static final long MAX_USER_BYTES = 48L << 20;

  /// Making room looks at all of a user's uploads, so there must be few.
  private static final int MAX_USER_UPLOADS = 256;

  private static final int OBJECTS_BYTES = 1 << 10;
  private static final int KEPT_MILLIS = 10 * 60_000;
  private static final int SILENT_MILLIS = 5_000;

  /// A subscription on which parts are offered.
  interface Sender {
    /// Whether what it sends is worth keeping after it has gone. A node sends all parts at once.
    boolean isLaptop();

    /// What it last said of the whole transaction that it is about to begin.
    default long uploadFingerprint() {
      return 0;
    }

    void refuse(boolean retryable, String reason);
  }

  /// @param node the sender if that is a node, whose uploads are its own
  private record Key(String story, Edit first, long fingerprint, @Nullable Sender node) {}

  static final class Upload {
    final PartialTransaction transaction;
    final MeasuredParts parts;
    private final Key key;
    private final Set<Sender> senders = new LinkedHashSet<>();
    private long bytes;
    private long fedMillis;

    private Upload(Key key, Checksum checksum) {
      this.key = key;
      transaction = new PartialTransaction(key.first());
      parts = new MeasuredParts(transaction.parts(), checksum);
    }

    private Author author() {
      return key.first().author();
    }
  }

  /// One user's uploads from laptops, or those that nodes are passing on for that user.
  private static final class Account {
    final Map<Key, Upload> uploads = new LinkedHashMap<>();
    long bytes;
  }

  private record Owner(String user, @Nullable Sender node) {}

  private final Clock clock;
  private final Meters meters;
  private final Checksum checksum;
  private final HeapBudget heapBudget;
  private final long maxBytes;
  private final Map<Owner, Account> accounts = new LinkedHashMap<>();
  private final Map<Sender, Map<Author, Upload>> bySender = new HashMap<>();
  private final Set<Upload> all = new LinkedHashSet<>();

  private final UploadPriorities priorities;
  private long bytes;

  public PartialUploads(Clock clock, Meters meters, Checksum checksum, HeapBudget heapBudget) {
    this.clock = clock;
    this.meters = meters;
    this.checksum = checksum;
    this.heapBudget = heapBudget;
    priorities = new UploadPriorities(clock);
    maxBytes = Math.max(heapBudget.heapBytes() / 8, MAX_USER_BYTES);
  }

  /// The upload that `edit` is a later part of, if `sender` has begun it.
  @Nullable Upload continuedBy(Sender sender, Edit edit) {
    Upload upload = bySender.isEmpty() ? null : sentBy(sender).get(edit.author());
    if (upload == null) {
      return null;
    }
    PartialTransaction transaction = upload.transaction;
    return transaction.first().number() < edit.number() && edit.number() < transaction.end()
        ? upload
        : null;
  }

  /// Starts the transaction that `first` begins, or takes it up again.
  Upload begin(Sender sender, String story, Edit first) {
    var key = new Key(story, first, sender.uploadFingerprint(), sender.isLaptop() ? null : sender);
    Upload before = sentBy(sender).get(first.author());
    if (before != null && !before.key.equals(key)) {
      detach(sender, before);
    }
    Account account = accounts.computeIfAbsent(ownerOf(key), _ -> new Account());
    Upload upload = account.uploads.computeIfAbsent(key, _ -> new Upload(key, checksum));
    upload.senders.add(sender);
    all.add(upload);
    bySender.computeIfAbsent(sender, _ -> new LinkedHashMap<>()).put(first.author(), upload);
    return upload;
  }

  /// Adds what is new of `parts`. Those after a gap, which follow a refusal, are dropped.
  ///
  /// @return false if the upload had to be discarded, and its senders have then been refused
  boolean add(Upload upload, List<Edit> parts) {
    PartialTransaction transaction = upload.transaction;
    for (Edit part : parts) {
      if (transaction.isContinuedBy(part)) {
        if (transaction.differsFrom(part)) {
          // Otherwise each sender would have its edit acknowledged for a mixture of the two.
          discard(upload, true, "two laptops are sending different edits under the same ids");
          return false;
        }
        transaction.add(part);
      }
    }
    upload.parts.catchUp();
    upload.fedMillis = clock.nowMillis();
    Account account = accounts.computeIfAbsent(ownerOf(upload.key), _ -> new Account());
    resize(account, upload, OBJECTS_BYTES + transaction.sizeBytes());
    // A node is not held to this: it passes on what has been let in, and may have cut it finer.
    if (upload.key.node() == null) {
      if (upload.bytes > MAX_USER_BYTES) {
        discard(upload, false, "the edit is too large");
      }
      while (account.bytes > MAX_USER_BYTES || account.uploads.size() > MAX_USER_UPLOADS) {
        makeRoom(account);
      }
    }
    while (bytes > maxBytes && (accounts.size() > 1 || upload.key.node() == null)) {
      displaceOne("this node is taking other large edits first");
    }
    while (upload.bytes > 0
        && !heapBudget.hasRoomForPaste(upload.bytes, upload.key.node() != null)) {
      displaceOne("this node is short of memory");
    }
    return upload.bytes > 0;
  }

  /// The transaction has been taken in, or never will be.
  void finish(Upload upload) {
    if (upload.transaction.isComplete()) {
      priorities.onCompleted(upload.author().user());
    }
    Owner owner = ownerOf(upload.key);
    Account account = accounts.get(owner);
    if (account == null || !account.uploads.remove(upload.key, upload)) {
      return;
    }
    resize(account, upload, 0);
    all.remove(upload);
    if (account.uploads.isEmpty()) {
      accounts.remove(owner);
    }
    List.copyOf(upload.senders).forEach(sender -> detach(sender, upload));
  }

  void forget(Sender sender) {
    List.copyOf(sentBy(sender).values()).forEach(upload -> detach(sender, upload));
  }

  /// Discards the uploads that have made no progress for ten minutes.
  public void sweep() {
    long staleMillis = clock.nowMillis() - KEPT_MILLIS;
    accounts.values().stream()
        .flatMap(account -> account.uploads.values().stream())
        .filter(upload -> upload.fedMillis < staleMillis)
        .toList()
        .forEach(upload -> discard(upload, true, "the rest of a large edit did not come"));
    priorities.forgetThoseIdleSince(staleMillis);
  }

  /// What a node passes on has had its turn there, so it goes last.
  private void displaceOne(String reason) {
    long silentMillis = clock.nowMillis() - SILENT_MILLIS;
    Upload victim =
        Collections.max(
            all,
            comparing((Upload it) -> it.senders.isEmpty() || it.fedMillis <= silentMillis)
                .thenComparing(it -> it.key.node() == null)
                .thenComparing(it -> it.author().user(), priorities.order())
                .thenComparingLong(it -> it.bytes));
    discard(victim, true, reason);
    priorities.onDisplaced(victim.author().user());
  }

  /// Gives up an upload that nobody is sending, or else the smallest, so that the largest can end.
  private void makeRoom(Account account) {
    Upload victim =
        Collections.min(
            account.uploads.values(),
            comparingLong(upload -> upload.senders.isEmpty() ? 0 : upload.bytes));
    discard(victim, true, "too many of this user's large edits are unfinished");
  }

  private void discard(Upload upload, boolean retryable, String reason) {
    var senders = List.copyOf(upload.senders);
    finish(upload);
    senders.forEach(sender -> sender.refuse(retryable, reason));
  }

  private void detach(Sender sender, Upload upload) {
    upload.senders.remove(sender);
    bySender.computeIfPresent(
        sender, (_, sent) -> sent.remove(upload.author(), upload) && sent.isEmpty() ? null : sent);
    if (upload.key.node() != null) {
      finish(upload);
    }
  }

  private void resize(Account account, Upload upload, long newBytes) {
    long more = newBytes - upload.bytes;
    upload.bytes = newBytes;
    account.bytes += more;
    bytes += more;
    priorities.onResized(upload.author().user(), more);
    heapBudget.addTransit(more);
    meters.add(Meter.UPLOADS_BYTES, more);
  }

  boolean hasAnyFrom(Sender sender) {
    return !sentBy(sender).isEmpty();
  }

  private Map<Author, Upload> sentBy(Sender sender) {
    return bySender.getOrDefault(sender, Map.of());
  }

  private static Owner ownerOf(Key key) {
    return new Owner(key.first().author().user(), key.node());
  }
}
