package org.quillhouse.sync.ledger;

import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import org.quillhouse.sync.ledger.LedgerLine.Bid;
import org.quillhouse.sync.ledger.LedgerLine.Choice;
import org.quillhouse.sync.ledger.LedgerLine.Claim;
import org.quillhouse.sync.ledger.LedgerLine.Offer;
import org.quillhouse.sync.ledger.LedgerLine.Slot;

/// A list of strings that all nodes agree on, as one read of an internal story shows it. A
/// [LedgerAppend] adds to it. Immutable, and made in O(n log n) without copying any value.
///
/// Each entry is chosen directly after exactly those that it was made from. Only a loss of saved
/// statements breaks that chain: an entry may then be missing, and a returned disk may bring a
/// second for its place. Such a ledger lists all that it has, and can still be added to.
public final class Ledger {
  /// One agreed value.
  public static final class Entry {
    private final Offer offer;

    private Entry(Offer offer) {
      this.offer = offer;
    }

    public String value() {
      return offer.value();
    }

    /// The value without a copy, for a caller that needs only a part.
    public CharSequence view() {
      return CharBuffer.wrap(offer.statement(), Offer.VALUE_AT, offer.statement().length());
    }
  }

  private static final Comparator<Offer> BY_PLACE =
      Comparator.comparingLong((Offer it) -> it.slot().number()).thenComparingLong(Offer::name);

  /// What a statement's objects take, however short it is.
  private static final int STATEMENT_WEIGHT = 128;

  private final List<Claim> claims = new ArrayList<>();
  private final List<Offer> offers = new ArrayList<>();
  private final List<String> otherStatements = new ArrayList<>();
  private final List<Entry> entries;
  private final Slot openSlot;
  private final boolean isChain;
  private long weight;

  /// @param statements in any order
  public Ledger(List<String> statements) {
    var chosen = new HashSet<Long>();
    for (String statement : statements) {
      weight += STATEMENT_WEIGHT + statement.length();
      switch (LedgerLine.parse(statement).orElse(null)) {
        case Claim claim -> claims.add(claim);
        case Offer offer -> offers.add(offer);
        case Choice choice -> chosen.add(choice.name());
        case null -> otherStatements.add(statement);
      }
    }
    offers.sort(BY_PLACE);
    var found = new ArrayList<Entry>();
    var next = new Slot(0, 0);
    boolean isUnbroken = true;
    for (Offer offer : offers) {
      if (chosen.remove(offer.name())) {
        found.add(new Entry(offer));
        isUnbroken &= offer.slot().equals(next);
        next = new Slot(offer.slot().number() + 1, next.base() + offer.name());
      }
    }
    Slot open = next;
    claims.removeIf(it -> !it.slot().equals(open));
    offers.removeIf(it -> !it.slot().equals(open));
    entries = List.copyOf(found);
    openSlot = open;
    isChain = isUnbroken;
  }

  /// Earliest first.
  public List<Entry> entries() {
    return entries;
  }

  public Optional<String> last() {
    return entries.isEmpty() ? Optional.empty() : Optional.of(entries.getLast().value());
  }

  /// A value that has been offered as the next entry, and that the next append would add first.
  public Optional<String> undecided() {
    return highestOffer().map(Offer::value);
  }

  /// The same for two reads just if they show the same entries.
  public long fingerprint() {
    return openSlot.base();
  }

  /// About the bytes of all the story's statements, with the claims and offers that lost.
  public long weight() {
    return weight;
  }

  /// What the story holds besides the ledger, in the order given.
  public List<String> otherStatements() {
    return List.copyOf(otherStatements);
  }

  /// The statements that add `value` at once. Only for a story that no node is serving.
  ///
  /// @param nonce a fresh random number
  public List<String> statementsToAdd(String value, long nonce) {
    return List.of(
        LedgerLine.offer(openSlot, new Bid(0, nonce), nonce, value), LedgerLine.choice(nonce));
  }

  /// The statements that put `filler` in the open slot if that has an offer, or else none. After a
  /// loss no append may adopt such an offer, since what outbid it may be what was lost. Each caller
  /// must save these before it appends, and two that have read the same offers make one entry.
  public List<String> statementsToVoidOffers(String filler) {
    return highestOffer().map(it -> statementsToAdd(filler, ~it.name())).orElse(List.of());
  }

  Slot openSlot() {
    return openSlot;
  }

  /// Whether each entry was chosen after just those that come before it here.
  boolean isChain() {
    return isChain;
  }

  /// The highest claim on the open slot.
  Optional<Bid> highestBid() {
    return claims.stream().map(Claim::bid).max(Bid.ORDER);
  }

  /// The highest offer for the open slot.
  Optional<Offer> highestOffer() {
    return offers.stream().max(Comparator.comparing(Offer::bid, Bid.ORDER));
  }
}
