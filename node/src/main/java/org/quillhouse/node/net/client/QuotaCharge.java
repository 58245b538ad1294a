package org.quillhouse.node.net.client;

import java.util.concurrent.atomic.AtomicBoolean;
import org.quillhouse.sync.quota.Quota;

/// Bytes that one request, message or answer has taken of a quota. They stay with the user who took
/// them, whoever uses the connection next and also after it has closed. Any thread may release
/// them, and only the first time counts.
public final class QuotaCharge {
  private final Quota quota;
  private final String user;
  private final long bytes;
  private final AtomicBoolean released = new AtomicBoolean();

  /// @param bytes which `user` has just taken, and which may be 0
  QuotaCharge(Quota quota, String user, long bytes) {
    this.quota = quota;
    this.user = user;
    this.bytes = bytes;
  }

  public void release() {
    if (bytes > 0 && !released.getAndSet(true)) {
      quota.giveBack(user, bytes);
    }
  }
}
