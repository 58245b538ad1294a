package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// The SHA-256 of a text's UTF-8, in lower-case hex, as sign-offs and commands show it.
public final class TextHash {
  /// A text is encoded so many UTF-16 units at a time. All at once would take five times its size.
  private static final int SLICE_UNITS = 16 << 10;

  private TextHash() {}

  public static String sha256(String text) {
    return sha256(Stream.of(text));
  }

  /// Hashes the parts as one text. No part may end in half of a surrogate pair.
  public static String sha256(Stream<String> parts) {
    return sha256OfParts(parts::forEachOrdered);
  }

  /// The same, for a text that is made part by part.
  public static String sha256OfParts(Consumer<Consumer<String>> forEachPart) {
    MessageDigest hash = newHash();
    forEachPart.accept(part -> update(hash, part));
    return HexFormat.of().formatHex(hash.digest());
  }

  public static String sha256(byte[] utf8) {
    return HexFormat.of().formatHex(newHash().digest(utf8));
  }

  public static String sha256(Iterable<byte[]> utf8) {
    MessageDigest hash = newHash();
    utf8.forEach(hash::update);
    return HexFormat.of().formatHex(hash.digest());
  }

  private static void update(MessageDigest hash, String text) {
    for (int from = 0, to; from < text.length(); from = to) {
      to = from + Math.min(SLICE_UNITS, text.length() - from);
      if (to < text.length() && Character.isHighSurrogate(text.charAt(to - 1))) {
        to--;
      }
      hash.update(text.substring(from, to).getBytes(UTF_8));
    }
  }

  private static MessageDigest newHash() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
