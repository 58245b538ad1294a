package org.quillhouse.sync.node.serving;

import org.quillhouse.sync.node.serving.LaptopSubscriber.LaptopCaller;
import org.quillhouse.text.history.Version;

/// Charges a laptop's user for what one subscription keeps of the things that the laptop has sent
/// (R17). A few authors are part of what any subscription costs, so that typing never depends on
/// the quota. Each `try` says whether there was room.
final class SubscriptionMemory {
  /// What a decoded author takes beyond its bytes in a message, and what one in a table may take.
  private static final int AUTHOR_BYTES = 104;

  private static final int TABLE_AUTHOR_BYTES = 256;
  private static final int UNCOUNTED_TABLE_AUTHORS = 1;
  private static final int UNCOUNTED_VERIFIED_AUTHORS = 4;

  private final LaptopCaller payer;
  private long versionBytes;
  private long tableBytes;
  private long verifiedBytes;

  SubscriptionMemory(LaptopCaller payer) {
    this.payer = payer;
  }

  /// The version of the Open, until [#releaseVersion].
  boolean tryKeepVersion(Version version, int messageBytes) {
    long bytes = version.isEmpty() ? 0 : messageBytes + AUTHOR_BYTES * version.stream().count();
    if (!tryKeep(bytes)) {
      return false;
    }
    versionBytes = bytes;
    return true;
  }

  void releaseVersion() {
    payer.release(versionBytes);
    versionBytes = 0;
  }

  /// The table by which offers name their authors has grown to this size.
  boolean tryKeepTable(int authors) {
    long bytes = (long) TABLE_AUTHOR_BYTES * (authors - UNCOUNTED_TABLE_AUTHORS);
    if (!tryKeep(bytes - tableBytes)) {
      return false;
    }
    tableBytes = Math.max(tableBytes, bytes);
    return true;
  }

  /// The subscription is to verify the steps of so many authors.
  boolean tryKeepVerified(int authors) {
    long bytes = (long) TABLE_AUTHOR_BYTES * (authors - UNCOUNTED_VERIFIED_AUTHORS);
    if (!tryKeep(bytes - verifiedBytes)) {
      return false;
    }
    verifiedBytes = Math.max(verifiedBytes, bytes);
    return true;
  }

  /// The subscription has ended.
  void releaseAll() {
    payer.release(versionBytes + tableBytes + verifiedBytes);
  }

  private boolean tryKeep(long moreBytes) {
    return moreBytes <= 0 || payer.tryKeep(moreBytes);
  }
}
