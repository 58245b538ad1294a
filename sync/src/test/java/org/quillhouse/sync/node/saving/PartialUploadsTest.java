package org.quillhouse.sync.node.saving;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.Meters;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.saving.PartialUploads.Upload;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;

/// Unfinished transactions are bounded, and whoever abuses them hurts nobody else.
class PartialUploadsTest implements Clock {
  /// A part of this text counts as a little over 1 MiB.
  private static final String PART = "x".repeat(512 << 10);

  private final Meters meters = new Meters();
  private final PartialUploads uploads =
      new PartialUploads(this, meters, new Checksum(1), new HeapBudget(512 << 20));
  private long nowMillis;

  /// A subscription on which one transaction is sent that never ends.
  private final class Laptop implements PartialUploads.Sender {
    final List<Boolean> refusals = new ArrayList<>();
    final Edit first;
    final Upload upload;

    Laptop(String user, long nonce, String opening) {
      var stamp = new CausalStamp(0, List.of(), Id.MAX_STEPS);
      first = new Edit.Insert(new Author(user, nonce), 0, stamp, null, Side.RIGHT, opening);
      upload = uploads.begin(this, "budget", first);
      uploads.add(upload, List.of(first));
    }

    Laptop send(int parts) {
      return send(parts, PART);
    }

    Laptop send(int parts, String text) {
      for (int sent = 0; sent < parts && refusals.isEmpty(); sent++) {
        int next = upload.transaction.reached();
        Id parent = new Id(first.author(), next - 1);
        uploads.add(
            upload, List.of(new Edit.Insert(first.author(), next, null, parent, Side.RIGHT, text)));
      }
      return this;
    }

    @Override
    public boolean isLaptop() {
      return true;
    }

    @Override
    public void refuse(boolean retryable, String reason) {
      refusals.add(retryable);
    }
  }

  @Test
  void aLaterSubscriptionResumesOnlyATransactionThatBeginsTheSame() {
    Laptop dead = new Laptop("ana", 1, "guilty").send(3);
    uploads.forget(dead);

    assertThat(new Laptop("ana", 1, "exempt").upload.transaction.reached()).isEqualTo(6);
    assertThat(new Laptop("ana", 1, "guilty").upload).isSameAs(dead.upload);
  }

  @Test
  void aTransactionThatIsTooLargeIsRefusedForGood() {
    assertThat(new Laptop("eve", 1, "x").send(100).refusals).containsExactly(false);
    assertThat(meters.get(Meter.UPLOADS_BYTES)).isZero();
  }

  @Test
  void theAuthorsThatAnUploadNamesCountTowardsItsSize() {
    var eve = new Laptop("eve", 1, "x");

    for (int step = 1; step <= 1_000; step++) {
      uploads.add(eve.upload, List.of(keyAfter(new Author("g".repeat(128), step), eve, step)));
    }

    assertThat(meters.get(Meter.UPLOADS_BYTES)).isGreaterThan(1_000 * 256);
  }

  @Test
  void anUploadKeepsEachAuthorOnceHoweverOftenItIsDecoded() {
    var eve = new Laptop("eve", 1, "x");

    for (int step = 1; step <= 2; step++) {
      uploads.add(eve.upload, List.of(keyAfter(new Author("ana", 1), eve, step)));
    }

    assertThat(eve.upload.transaction.parts().subList(1, 3))
        .map(part -> requireNonNull(((Edit.Insert) part).parent()).author())
        .satisfies(authors -> assertThat(authors.getFirst()).isSameAs(authors.getLast()));
  }

  private static Edit keyAfter(Author other, Laptop typist, int step) {
    return new Edit.Insert(typist.first.author(), step, null, new Id(other, 0), Side.RIGHT, "x");
  }

  @Test
  void aUserAtTheBoundLosesAbandonedUploadsFirstAndThenTheSmallest() {
    Laptop small = new Laptop("ana", 1, "x").send(10);
    uploads.forget(new Laptop("ana", 2, "x").send(20));

    Laptop large = new Laptop("ana", 3, "x").send(30);
    assertThat(small.refusals).isEmpty();
    large.send(10);

    assertThat(small.refusals).containsExactly(true);
    assertThat(large.refusals).isEmpty();
    assertThat(meters.get(Meter.UPLOADS_BYTES)).isLessThan(PartialUploads.MAX_USER_BYTES);
  }

  @Test
  void aFullNodeTakesRoomFromWhoeverHasMost() {
    Laptop eve = new Laptop("eve", 1, "x").send(40);
    Laptop mallory = new Laptop("mallory", 1, "x").send(23);

    Laptop ana = new Laptop("ana", 1, "x").send(16);

    assertThat(eve.refusals).containsExactly(true);
    assertThat(mallory.refusals).isEmpty();
    assertThat(ana.refusals).isEmpty();
  }

  @Test
  void aCrowdsUploadsAllEndInTurn() {
    var crowd = new ArrayList<Laptop>();
    for (int i = 0; i < 40; i++) {
      crowd.add(new Laptop("reporter-" + i, 1, "x"));
    }

    for (int round = 0; round < 100; round++) {
      crowd.replaceAll(
          it -> it.refusals.isEmpty() ? it : new Laptop(it.first.author().user(), 1, "x"));
      for (Laptop each : List.copyOf(crowd)) {
        each.send(1);
        if (each.refusals.isEmpty() && each.upload.transaction.reached() > 8 * PART.length()) {
          uploads.finish(each.upload);
          crowd.remove(each);
        }
      }
    }

    assertThat(crowd).isEmpty();
  }

  /// Each paste takes 1,024 s to send and seven fit at once, so the work is about 6,000 s.
  @Test
  void soDoTheyOnSlowLines() {
    var crowd = new ArrayList<Laptop>();
    for (int i = 0; i < 40; i++) {
      crowd.add(new Laptop("reporter-" + i, 1, "x"));
    }

    for (; nowMillis < 12_000_000; nowMillis += 4_000) {
      crowd.replaceAll(
          it -> it.refusals.isEmpty() ? it : new Laptop(it.first.author().user(), 1, "x"));
      for (Laptop each : List.copyOf(crowd)) {
        each.send(1, "x".repeat(16 << 10));
        if (each.refusals.isEmpty() && each.upload.transaction.reached() > 8 * PART.length()) {
          uploads.finish(each.upload);
          crowd.remove(each);
        }
      }
      uploads.sweep();
    }

    assertThat(crowd).map(it -> it.first.author().user()).isEmpty();
  }

  @Test
  void aSlowUploadEndsThoughAnotherUserKeepsFillingTheNodeWithQuickOnes() {
    var ana = new Laptop("ana", 1, "x");

    for (; ana.upload.transaction.reached() < 20 * PART.length(); ana.send(1)) {
      assertThat(nowMillis).as("the wait for 80 s of sending").isLessThan(200_000);
      Laptop eve = new Laptop("eve", nowMillis, "x").send(47);
      nowMillis += 4_000;
      uploads.finish(eve.upload);
      ana = ana.refusals.isEmpty() ? ana : new Laptop("ana", 1, "x");
    }
  }

  @Test
  void aPlaceInTheQueueIsNotKeptByAnUploadThatNeverEnds() {
    new Laptop("eve", 1, "x").send(40);
    uploads.finish(new Laptop("ben", 1, "x").send(30).upload);
    Laptop eve = new Laptop("eve", 1, "x").send(40);
    assertThat(new Laptop("ana", 1, "x").send(30).refusals).containsExactly(true);

    nowMillis += 3_000;
    eve.send(1);

    assertThat(new Laptop("ana", 1, "x").send(30).refusals).isEmpty();
    assertThat(eve.refusals).containsExactly(true);
  }

  @Test
  void anUploadThatStandsStillIsDiscarded() {
    Laptop eve = new Laptop("eve", 1, "x").send(1);

    nowMillis += 11 * 60_000;
    uploads.sweep();

    assertThat(eve.refusals).containsExactly(true);
    assertThat(meters.get(Meter.UPLOADS_BYTES)).isZero();
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException("uploads set no timers");
  }
}
