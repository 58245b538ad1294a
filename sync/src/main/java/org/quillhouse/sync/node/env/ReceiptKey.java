package org.quillhouse.sync.node.env;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// All that it takes to issue or to check one cluster's receipts (R8). Whoever has it can write in
/// any user's name in a cluster that is given it, so it is kept apart from the backup.
///
/// @param issuer names the cluster
/// @param checksumKey keeps a laptop from aiming for a collision of checksums
/// @param macKey 32 bytes, in hex
public record ReceiptKey(long issuer, long checksumKey, String macKey) {
  private static final Pattern LINE =
      Pattern.compile("([0-9a-f]{16}) ([0-9a-f]{16}) ([0-9a-f]{64})");

  /// @throws IllegalArgumentException if [#spelled] could not have given `line`
  public static ReceiptKey parse(String line) {
    Matcher parts = LINE.matcher(line);
    checkArgument(parts.matches(), "a receipt key is three hex numbers, of 16, 16 and 64 digits");
    return new ReceiptKey(
        HexFormat.fromHexDigitsToLong(parts.group(1)),
        HexFormat.fromHexDigitsToLong(parts.group(2)),
        parts.group(3));
  }

  /// A key that is no secret, for simulations and benchmarks.
  public static ReceiptKey seeded(long issuer, long seed) {
    return new ReceiptKey(issuer, seed, "%064x".formatted(seed));
  }

  /// The key as one line of text.
  public String spelled() {
    return "%016x %016x %s".formatted(issuer, checksumKey, macKey);
  }

  @Override
  public String toString() {
    return "ReceiptKey[%016x]".formatted(issuer);
  }
}
