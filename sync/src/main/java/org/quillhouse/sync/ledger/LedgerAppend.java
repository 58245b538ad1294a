package org.quillhouse.sync.ledger;

import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.quillhouse.sync.ledger.LedgerLine.Bid;
import org.quillhouse.sync.ledger.LedgerLine.Offer;
import org.quillhouse.sync.ledger.LedgerLine.Slot;

/// Adds entries to a [Ledger] until its caller wants no more. It does no I/O: the caller reads the
/// story, hands that to [#next], takes the step, and reads again. For one thread, and used once.
///
/// Each slot is one run of Paxos, with the story's saved statements in place of the acceptors:
///
/// 1. Write a *claim* that outbids all others. Read, and begin again if it has been outbid.
/// 2. Write an *offer* of the highest earlier offer's value, or else of one's own. Read, and begin
///    again if it has been outbid.
/// 3. Write that the value is *chosen*.
///
/// A read has all that was saved before it began (R10). So if step 2 finds no higher claim, every
/// higher claimant will find that offer in step 1, and adopt its value. A caller may stop at any
/// step, and a write may be saved long after. Its value may then be chosen by the next caller.
///
/// A read is not atomic, so it may show an entry without an earlier one. Two reads in a row that
/// agree show the entries as they were at one moment, and a gap in those is a real loss.
///
/// An entry costs three writes and three more reads.
public final class LedgerAppend {
  /// For speed only: another's claim gets this long to finish, times its round.
  private static final int PATIENCE_MILLIS = 200;

  private static final int MOST_PATIENCE_MILLIS = 1_000;
  private static final int LONGEST_PAUSE_MILLIS = 16;

  /// What the caller does next.
  public sealed interface Step {
    /// Saves the statement, and then reads. If it may not be saved, the caller must give up.
    record Write(String statement) implements Step {}

    /// Waits, and then reads.
    record Pause(int millis) implements Step {}

    /// Nothing more is wanted after the entries that were just read.
    record Done() implements Step {}
  }

  /// Goes from `Looking` or `Waiting` to `Claimed` to `Offered`, and from any of them back.
  private sealed interface Phase {
    record Looking() implements Phase {}

    record Waiting(Bid rival, long sinceMillis) implements Phase {}

    record Claimed(Bid bid) implements Phase {}

    record Offered(Bid bid, long name) implements Phase {}
  }

  private final Function<Ledger, Optional<String>> wanted;
  private final RandomGenerator random;
  private Phase phase = new Phase.Looking();
  private long lastFingerprint;

  /// @param wanted gives the entry that should follow those of a ledger, if any. It is asked often.
  public LedgerAppend(Function<Ledger, Optional<String>> wanted, RandomGenerator random) {
    this.wanted = wanted;
    this.random = random;
  }

  /// @param ledger from a read that began after the last step ended. The first may be of any age.
  public Step next(Ledger ledger, long nowMillis) {
    boolean isSteady = ledger.isChain() || ledger.fingerprint() == lastFingerprint;
    lastFingerprint = ledger.fingerprint();
    if (!isSteady) {
      return new Step.Pause(0);
    }
    // A bid is for one slot, so the highest is one's own only while that slot is open.
    Bid highest = ledger.highestBid().orElse(null);
    if (phase instanceof Phase.Offered(Bid bid, long name) && bid.equals(highest)) {
      phase = new Phase.Looking();
      return new Step.Write(LedgerLine.choice(name));
    }
    Optional<String> value = wanted.apply(ledger);
    if (value.isEmpty()) {
      return new Step.Done();
    } else if (phase instanceof Phase.Claimed(Bid bid) && bid.equals(highest)) {
      return offer(ledger, bid, value.get());
    } else if (highest != null && isWorthWaitingFor(highest, nowMillis)) {
      return new Step.Pause(1 + random.nextInt(LONGEST_PAUSE_MILLIS));
    }
    var bid = new Bid(highest == null ? 1 : highest.round() + 1, random.nextLong());
    phase = new Phase.Claimed(bid);
    return new Step.Write(LedgerLine.claim(ledger.openSlot(), bid));
  }

  private Step offer(Ledger ledger, Bid bid, String own) {
    Slot slot = ledger.openSlot();
    Optional<Offer> earlier = ledger.highestOffer();
    long name = earlier.map(Offer::name).orElse(bid.nonce());
    phase = new Phase.Offered(bid, name);
    return new Step.Write(LedgerLine.offer(slot, bid, name, earlier.map(Offer::value).orElse(own)));
  }

  private boolean isWorthWaitingFor(Bid rival, long nowMillis) {
    if (phase instanceof Phase.Waiting(Bid known, long sinceMillis) && known.equals(rival)) {
      return nowMillis - sinceMillis
          < Math.min(PATIENCE_MILLIS * rival.round(), MOST_PATIENCE_MILLIS);
    }
    phase = new Phase.Waiting(rival, nowMillis);
    return true;
  }
}
