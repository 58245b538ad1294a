package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.stream.Stream;

/// The SHA-256 of a text's UTF-8, in lower-case hex, as sign-offs and commands show it.
public final class TextHash {
  private TextHash() {}

  public static String sha256(String text) {
    return sha256(Stream.of(text));
  }

  /// Hashes the parts as one text. No part may end in half of a surrogate pair.
  public static String sha256(Stream<String> parts) {
    MessageDigest hash = newHash();
    parts.forEachOrdered(part -> hash.update(part.getBytes(UTF_8)));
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

  private static MessageDigest newHash() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
