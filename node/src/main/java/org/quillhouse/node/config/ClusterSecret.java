package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.quillhouse.sync.node.env.ReceiptKey;

/// The one secret that a cluster's nodes share. Each use has a key of its own, derived from it, so
/// that nothing signed for one purpose is good for another. Immutable.
public final class ClusterSecret {
  private static final int BYTES = 32;

  /// In the file, this line follows the secret. The earlier clusters' receipt keys follow it.
  private static final String RESTORED = "restored";

  private final byte[] secret;
  private final boolean restored;
  private final List<ReceiptKey> earlierReceiptKeys;

  private ClusterSecret(byte[] secret, boolean restored, List<ReceiptKey> earlierReceiptKeys) {
    this.secret = secret;
    this.restored = restored;
    this.earlierReceiptKeys = List.copyOf(earlierReceiptKeys);
  }

  public static ClusterSecret generate() {
    var secret = new byte[BYTES];
    new SecureRandom().nextBytes(secret);
    return new ClusterSecret(secret, false, List.of());
  }

  public static ClusterSecret read(Path file) {
    List<String> lines;
    try {
      lines = AsciiFile.read(file).lines().map(String::strip).toList();
    } catch (IOException e) {
      throw new SetupException("cannot read the cluster's secret", e);
    }
    String hex = lines.isEmpty() ? "" : lines.getFirst();
    boolean restored = lines.size() > 1;
    if (hex.length() != 2 * BYTES
        || !hex.chars().allMatch(HexFormat::isHexDigit)
        || (restored && !lines.get(1).equals(RESTORED))) {
      throw new SetupException(file + " should hold " + 2 * BYTES + " hex digits");
    }
    try {
      List<ReceiptKey> earlier = lines.stream().skip(2).map(ReceiptKey::parse).toList();
      return new ClusterSecret(HexFormat.of().parseHex(hex), restored, earlier);
    } catch (IllegalArgumentException e) {
      throw new SetupException(file + " is damaged: " + e.getMessage());
    }
  }

  /// Whether the cluster carries on an older one. This file says so because it is the one that no
  /// node and no command can do without.
  boolean isRestored() {
    return restored;
  }

  /// @param earlier the keys of the clusters whose receipts the restored one honours
  public ClusterSecret asRestored(List<ReceiptKey> earlier) {
    return new ClusterSecret(secret, true, earlier);
  }

  /// What [#read] reads.
  String fileText() {
    var text = new StringJoiner("\n", "", "\n").add(HexFormat.of().formatHex(secret));
    if (restored) {
      text.add(RESTORED);
    }
    earlierReceiptKeys.forEach(key -> text.add(key.spelled()));
    return text.toString();
  }

  /// This cluster's key, and then those of the clusters that it was restored from.
  public List<ReceiptKey> receiptKeys() {
    var own = new ReceiptKey(issuer(), checksumKey(), HexFormat.of().formatHex(keyFor("receipts")));
    return Stream.concat(Stream.of(own), earlierReceiptKeys.stream()).distinct().toList();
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
