package org.quillhouse.sync.laptop.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.CopyDifference;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.DecodedPage;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.TransactionAssembler;
import org.quillhouse.text.history.Version;

/// A copy of a laptop's replica with many deliveries applied, and its text put in order afresh.
/// That costs a quarter of placing their edits one by one, and another thread does it, so the user
/// types on meanwhile. [PersistentReplica#adopt(BulkMerge)] then has it take the replica's place.
///
/// It goes in steps, so that deliveries are read while later ones are still on their way. It
/// belongs to the thread that runs a step, and between steps to the laptop's.
public final class BulkMerge {
  /// How much a step makes ready. The rest is done if and when it is needed.
  public enum Goal {
    /// Another step will follow.
    MORE,
    HISTORY,
    TEXT,
    DIFFERENCE
  }

  /// Enough to keep the thread that applies them busy, and few enough to stay in the cache.
  private static final int PAGES_AHEAD = 6;

  private final Clock clock;
  private final History history;
  private final long issuer;
  private final TransactionAssembler assembler;
  private final CopyDifference difference;
  private final List<DecodedPage.Buffers> buffers =
      Stream.generate(DecodedPage.Buffers::new).limit(PAGES_AHEAD).toList();
  private final Receipts receipts;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<Version> ends = new ArrayList<>();
  private @Nullable Replica replica;

  /// O(authors).
  BulkMerge(History original, long issuer, Clock clock) {
    this.clock = clock;
    this.issuer = issuer;
    history = original.frozen();
    assembler = new TransactionAssembler(history);
    difference = new CopyDifference(original, history);

    receipts = new Receipts(history::count);
  }

  /// Only after a step.
  public Replica replica() {
    return requireNonNull(replica);
  }

  public CopyDifference difference() {
    return difference;
  }

  public List<Delivery> deliveries() {
    return deliveries;
  }

  History history() {
    return history;
  }

  TransactionAssembler assembler() {
    return assembler;
  }

  /// For each delivery, how far it takes each of its authors.
  List<Version> ends() {
    return ends;
  }

  /// Those of the deliveries that are worth keeping.
  List<Receipt> takeReceipts() {
    return receipts.takeUnwritten();
  }

  /// Work for any thread. It says whether all has applied, and if not this merge is of no use.
  ///
  /// @param gained what the original has and this lacks, on which the deliveries may build
  Supplier<Boolean> step(List<Edit> gained, List<Delivery> more, Goal goal) {
    return () -> {
      if (replica == null) {
        history.thaw();
        replica = new Replica(history);
      }
      difference.forgetPrepared();
      if (!add(gained) || !read(more, goal == Goal.MORE)) {
        return false;
      }
      switch (goal) {
        case MORE, HISTORY -> {}
        case TEXT -> replica().putInOrder();
        case DIFFERENCE -> difference.prepare(replica());
      }
      return true;
    };
  }

  /// Says whether the edits have all applied.
  boolean add(List<Edit> edits) {
    for (Edit edit : edits) {
      for (Edit part : assembler.add(edit)) {
        if (!PersistentReplica.fits(history.apply(part))) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean read(List<Delivery> more, boolean mayGetMore) {
    history.causalIndex.growQuickly();
    var decoding = new ArrayDeque<Supplier<DecodedPage>>();
    int next = 0;
    try {
      for (Delivery delivery : more) {
        for (; decoding.size() < PAGES_AHEAD && next < more.size(); next++) {
          byte[] batch = more.get(next).batch();
          DecodedPage.Buffers free = buffers.get(next % PAGES_AHEAD);
          decoding.add(clock.ahead(() -> new DecodedPage(batch, Protocol.MAX_BATCH_WEIGHT, free)));
        }
        Version reached = history.applyPage(decoding.remove().get(), assembler);
        receipts.expect(Receipt.allOf(issuer, reached, delivery.tags()));

        deliveries.add(delivery);
        ends.add(reached);
      }
    } catch (MalformedException _) {
      return false;
    }
    if (!mayGetMore) {
      history.causalIndex.trim();
    }
    return true;
  }
}
