package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/// The one secret that a cluster's nodes share. Each use has a key of its own, derived from it, so
/// that nothing signed for one purpose is good for another. Immutable.
public final class ClusterSecret {
  private static final int BYTES = 32;

  private static final String RESTORED = "\nrestored";

  private final byte[] secret;
  private final boolean restored;

  private ClusterSecret(byte[] secret, boolean restored) {
    this.secret = secret;
    this.restored = restored;
  }

  public static ClusterSecret generate() {
    var secret = new byte[BYTES];
    new SecureRandom().nextBytes(secret);
    return new ClusterSecret(secret, false);
  }

  public static ClusterSecret read(Path file) {
    String hex;
    try {
      hex = Files.readString(file).strip();
    } catch (IOException e) {
      throw new SetupException("cannot read the cluster's secret", e);
    }
    boolean restored = hex.endsWith(RESTORED);
    hex = hex.substring(0, hex.length() - (restored ? RESTORED.length() : 0)).strip();
    if (hex.length() != 2 * BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
      throw new SetupException(file + " should hold " + 2 * BYTES + " hex digits");
    }
    return new ClusterSecret(HexFormat.of().parseHex(hex), restored);
  }

  /// Whether the cluster carries on an older one's desk. This file says so because it is the one
  /// that no node and no command can do without.
  boolean isRestored() {
    return restored;
  }

  ClusterSecret asRestored() {
    return new ClusterSecret(secret, true);
  }

  /// What [#read] reads.
  String fileText() {
    return HexFormat.of().formatHex(secret) + (restored ? RESTORED : "") + "\n";
  }

  /// 32 bytes that are the same on every node, and differ for each `purpose`.
  public byte[] keyFor(String purpose) {
    return hmac(secret, purpose.getBytes(UTF_8));
  }

  /// Names the cluster, in tokens and to laptops. It is no secret.
  public long issuer() {
    return ByteBuffer.wrap(keyFor("issuer")).getLong();
  }

  public long checksumKey() {
    return ByteBuffer.wrap(keyFor("checksums")).getLong();
  }

  public static byte[] hmac(byte[] key, byte[]... parts) {
    try {
      var mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HmacSHA256", e);
    }
  }
}
