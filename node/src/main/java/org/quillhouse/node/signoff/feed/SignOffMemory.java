package org.quillhouse.node.signoff.feed;

import java.lang.ref.SoftReference;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.edit.Edit;

/// Reads stories' [SignOffs], and bounds the memory that they take. Each takes up to four bytes for
/// a unit of weight, and outlasts its story's stay in memory, so the node's own budget misses it.
///
/// A request borrows room for a heavy story when it first reads that, and keeps the room until it
/// ends. Holds, kills and the lists that precede them have a room of their own, so that they never
/// wait behind customers and readers. Polls have a third, since they bring customers the kills. The
/// last few stories stay decoded, since everybody in a live story asks for its sign-offs after each
/// new one, and it may have thousands. For any thread.
final class SignOffMemory {
  /// About a hundred ordinary sign-offs. Less than this needs no room.
  private static final int LIGHT_WEIGHT = 64 << 10;

  private static final int WAIT_MILLIS = 2_500;
  private static final int MANY_SIGN_OFFS = 32;
  private static final int MAX_KEPT = 8;
  private static final ScopedValue<Loan> LOAN = ScopedValue.newInstance();

  /// Who waits for whom.
  enum Room {
    COMMON,
    URGENT,
    POLLS
  }

  private record Decoded(List<Edit.SignOff> edits, SignOffs signOffs) {}

  private record Kept(SoftReference<Decoded> decoded, long weight) {}

  /// The room of one request, for one story at a time.
  private final class Loan {
    private final Semaphore room;
    private int weight;
    private int lacking;

    Loan(Semaphore room) {
      this.room = room;
    }

    /// Returns false if the request has to [#await] the room. A quarter is left to lighter stories,
    /// however heavy this one is.
    boolean tryCover(long needed) {
      lacking = (int) Math.min(needed, roomWeight / 4L * 3) - weight;
      if (lacking <= LIGHT_WEIGHT) {
        return true;
      }
      boolean isCovered = room.tryAcquire(lacking);
      weight += isCovered ? lacking : 0;
      return isCovered;
    }

    void await() throws InterruptedException {
      // Two that each held a part could wait for each other.
      int needed = weight + lacking;
      giveBack();
      if (!room.tryAcquire(needed, WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
        throw HttpProblem.notNow("This node is busy with other stories' sign-offs.");
      }
      weight = needed;
    }

    void giveBack() {
      room.release(weight);
      weight = 0;
    }
  }

  private final SignOffStore store;
  private final int roomWeight;
  private final Map<Room, Semaphore> rooms = new EnumMap<>(Room.class);
  private final SequencedMap<String, Kept> kept = new LinkedHashMap<>();

  SignOffMemory(SignOffStore store, long heapBytes) {
    this.store = store;
    roomWeight = Math.clamp(heapBytes / 32, 0, Integer.MAX_VALUE);
    for (Room room : Room.values()) {
      rooms.put(room, new Semaphore(roomWeight, true));
    }
  }

  /// Runs a request, on this thread. It must not return the sign-offs that it reads.
  <T> T serve(Room room, ConcurrencyLimit.Work<T> request)
      throws InterruptedException, CoreBusyException {
    var loan = new Loan(Objects.requireNonNull(rooms.get(room)));
    try {
      return ScopedValue.where(LOAN, loan).<T, Exception>call(request::run);
    } catch (InterruptedException | CoreBusyException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IllegalStateException("a request throws nothing else", e);
    } finally {
      loan.giveBack();
    }
  }

  /// Outside [#serve] it borrows nothing. That is for a repair, which reads one story at a time.
  SignOffs read(String story) throws InterruptedException, CoreBusyException {
    Optional<SignOffs> signOffs = readIfRoom(story);
    while (signOffs.isEmpty()) {
      // Many requests may wait, so none keeps the edits meanwhile.
      LOAN.get().await();
      signOffs = readIfRoom(story);
    }
    return signOffs.get();
  }

  private Optional<SignOffs> readIfRoom(String story)
      throws InterruptedException, CoreBusyException {
    List<Edit.SignOff> edits = store.read(SignOffs.storedAs(story));
    long weight = edits.stream().mapToLong(Edit::weight).sum();
    if (LOAN.isBound() && !LOAN.get().tryCover(weight)) {
      return Optional.empty();
    }
    return Optional.of(
        edits.size() < MANY_SIGN_OFFS ? new SignOffs(edits) : decode(story, edits, weight));
  }

  private synchronized SignOffs decode(String story, List<Edit.SignOff> edits, long weight) {
    Kept earlier = kept.remove(story);
    Decoded known = earlier == null ? null : earlier.decoded().get();
    while (kept.size() >= MAX_KEPT || (!kept.isEmpty() && keptWeight() + weight > roomWeight)) {
      kept.pollFirstEntry();
    }
    if (known == null || !known.edits().equals(edits)) {
      known = new Decoded(edits, new SignOffs(edits));
    }
    kept.putLast(story, new Kept(new SoftReference<>(known), weight));
    return known.signOffs();
  }

  private long keptWeight() {
    return kept.values().stream().mapToLong(Kept::weight).sum();
  }
}
