package org.quillhouse.sync.ledger;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;

/// One statement of a [Ledger], as it is stored. Each number is 16 hex digits and a space.
///
/// ```text
/// claim SLOT BASE ROUND NONCE
/// offer SLOT BASE ROUND NONCE NAME VALUE
/// chose NAME
/// ```
sealed interface LedgerLine {
  int KIND_LENGTH = 6;
  int DIGITS = 16;

  /// A place for one entry.
  ///
  /// @param base the [Ledger#fingerprint] of the entries before it
  record Slot(long number, long base) {}

  /// One attempt to fill a slot. The nonce is random, so no two attempts are equal.
  record Bid(long round, long nonce) {
    static final Comparator<Bid> ORDER =
        Comparator.comparingLong(Bid::round).thenComparingLong(Bid::nonce);
  }

  /// Tells every lower bid for the slot to give up.
  record Claim(Slot slot, Bid bid) implements LedgerLine {}

  /// @param name tells the value from all others, and stays when a higher bid adopts it
  /// @param statement the whole line, so that a long value is not copied until it is needed
  record Offer(Slot slot, Bid bid, long name, String statement) implements LedgerLine {
    static final int VALUE_AT = KIND_LENGTH + 5 * (DIGITS + 1);

    String value() {
      return statement.substring(VALUE_AT);
    }
  }

  /// Makes the value of that name an entry.
  record Choice(long name) implements LedgerLine {}

  static String claim(Slot slot, Bid bid) {
    return spell("claim ", slot.number(), slot.base(), bid.round(), bid.nonce());
  }

  static String offer(Slot slot, Bid bid, long name, String value) {
    return spell("offer ", slot.number(), slot.base(), bid.round(), bid.nonce(), name) + value;
  }

  static String choice(long name) {
    return spell("chose ", name);
  }

  /// Empty for a statement that is not a ledger's.
  static Optional<LedgerLine> parse(String line) {
    if (line.startsWith("claim ")) {
      return Optional.of(new Claim(slotIn(line), bidIn(line)));
    } else if (line.startsWith("offer ")) {
      return Optional.of(new Offer(slotIn(line), bidIn(line), numberIn(line, 4), line));
    } else if (line.startsWith("chose ")) {
      return Optional.of(new Choice(numberIn(line, 0)));
    }
    return Optional.empty();
  }

  private static String spell(String kind, long... numbers) {
    var line = new StringBuilder(kind);
    for (long number : numbers) {
      line.append(HexFormat.of().toHexDigits(number)).append(' ');
    }
    return line.toString();
  }

  private static Slot slotIn(String line) {
    return new Slot(numberIn(line, 0), numberIn(line, 1));
  }

  private static Bid bidIn(String line) {
    return new Bid(numberIn(line, 2), numberIn(line, 3));
  }

  private static long numberIn(String line, int index) {
    int from = KIND_LENGTH + index * (DIGITS + 1);
    return HexFormat.fromHexDigitsToLong(line, from, from + DIGITS);
  }
}
