package org.quillhouse.sync.node.saving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Meters;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.KnownBug;

/// An upload that neither ends nor goes silent gets nobody else refused (promise 17).
class HoardedUploadsTest implements Clock {
  /// A part of this text counts as a little over 1 MiB.
  private static final String PART = "x".repeat(512 << 10);

  private final PartialUploads uploads =
      new PartialUploads(this, new Meters(), new Checksum(1), new HeapBudget(512 << 20));

  private final class Laptop implements PartialUploads.Sender {
    boolean isRefused;

    Laptop(String user, int parts) {
      var author = new Author(user, 1);
      var stamp = new CausalStamp(0, List.of(), Id.MAX_STEPS);
      Edit first = new Edit.Insert(author, 0, stamp, null, Side.RIGHT, "x");
      PartialUploads.Upload upload = uploads.begin(this, "budget", first);
      uploads.add(upload, List.of(first));
      for (int sent = 0; sent < parts && !isRefused; sent++) {
        int next = upload.transaction.reached();
        var parent = new Id(author, next - 1);
        uploads.add(upload, List.of(new Edit.Insert(author, next, null, parent, Side.RIGHT, PART)));
      }
    }

    @Override
    public boolean isLaptop() {
      return true;
    }

    @Override
    public void refuse(boolean retryable, String reason) {
      isRefused = true;
    }
  }

  @Test
  @KnownBug("who is refused")
  void aFullNodeTakesRoomFromWhoeverHasMost() {
    var laptops = List.of(new Laptop("eve", 40), new Laptop("mallory", 23), new Laptop("ana", 16));

    assertThat(laptops)
        .map(it -> it.isRefused)
        .as("who is refused")
        .containsExactly(true, false, false);
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public long epochMillis() {
    return 0;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException("uploads set no timers");
  }
}
