package org.quillhouse.node.config;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.env.ReceiptKey;

/// The file `cluster.key`, which a cluster's nodes share. Its first line is the secret, which never
/// changes, since stored digests and customers' cursors depend on it. All that lets anybody in is
/// signed by the [KeyRing] in its other lines, which can change while the cluster runs. Any thread
/// may call it.
public final class ClusterSecret {
  /// In the file, this line may follow the secret.
  private static final String RESTORED = "restored";

  private final KeyRing.Key secret;
  private final boolean restored;
  private final @Nullable Path file;

  /// Stands in if all the file's keys have been dropped. Nobody else has it, so it opens nothing.
  private final Supplier<KeyRing.Key> spare = Suppliers.memoize(KeyRing.Key::generate);

  private KeyRing ringInFile;
  private volatile Set<String> heardDropped = Set.of();
  private volatile KeyRing ring;

  private ClusterSecret(KeyRing.Key secret, boolean restored, KeyRing ring, @Nullable Path file) {
    this.secret = secret;
    this.restored = restored;
    this.ring = ring;
    ringInFile = ring;
    this.file = file;
  }

  public static ClusterSecret generate() {
    var secret = KeyRing.Key.generate();
    return new ClusterSecret(secret, false, KeyRing.of(secret), null);
  }

  public static ClusterSecret read(Path file) {
    List<String> lines;
    try {
      lines = AsciiFile.read(file).lines().map(String::strip).toList();
    } catch (IOException e) {
      throw new SetupException("cannot read the cluster's secret", e);
    }
    KeyRing.Key secret;
    try {
      secret = new KeyRing.Key(lines.isEmpty() ? "" : lines.getFirst().toLowerCase(Locale.ROOT));
    } catch (IllegalArgumentException _) {
      throw new SetupException(file + " should hold " + 2 * KeyRing.Key.BYTES + " hex digits");
    }
    boolean restored = lines.size() > 1 && lines.get(1).equals(RESTORED);
    try {
      return new ClusterSecret(
          secret,
          restored,
          KeyRing.parse(lines.subList(restored ? 2 : 1, lines.size()), secret),
          file);
    } catch (IllegalArgumentException e) {
      throw new SetupException(file + " is damaged: " + e.getMessage());
    }
  }

  /// As of the last [#reread]. It is the same object for as long as nothing changes.
  public KeyRing ring() {
    return ring;
  }

  /// Takes up the ring that the file has now. Returns why it has kept the one that it had, if the
  /// file will not do, as when it is half copied.
  public synchronized Optional<String> reread() {
    try {
      ClusterSecret now = file == null ? this : read(file);
      if (!now.secret.equals(secret)) {
        return Optional.of(file + " is another cluster's");
      }
      ringInFile = now.ring;
      applyDropped();
      return Optional.empty();
    } catch (SetupException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /// Takes these keys out of the [#ring] at once, whatever the file has now or later.
  public synchronized void drop(Set<String> ids) {
    if (!ids.equals(heardDropped)) {
      heardDropped = Set.copyOf(ids);
      applyDropped();
    }
  }

  public boolean isDropped(String id) {
    return heardDropped.contains(id) || ring.dropped().contains(id);
  }

  public synchronized boolean hasDroppedKeysInFile() {
    return !ring.equals(ringInFile);
  }

  private void applyDropped() {
    KeyRing next =
        heardDropped.isEmpty() ? ringInFile : ringInFile.without(heardDropped, spare.get());
    ring = next.equals(ring) ? ring : next;
  }

  public ClusterSecret with(KeyRing other) {
    return new ClusterSecret(secret, restored, other, null);
  }

  /// Whether the cluster carries on an older one. This file says so because it is the one that no
  /// node and no command can do without.
  boolean isRestored() {
    return restored;
  }

  /// @param earlier the keys of the clusters whose receipts the restored one honours
  public ClusterSecret asRestored(List<ReceiptKey> earlier) {
    return new ClusterSecret(
        secret,
        true,
        new KeyRing(ring.keys(), ring.signing(), List.of(), earlier, ring.dropped()),
        null);
  }

  /// The same, but it also takes the tokens that an earlier cluster's customers have.
  public ClusterSecret keepingCustomersOf(KeyRing earlier) {
    List<KeyRing.Key> kept =
        Stream.concat(earlier.customersKeys().stream(), earlier.keys().stream()).toList();
    return with(
        new KeyRing(ring.keys(), ring.signing(), kept, ring.earlierReceiptKeys(), ring.dropped()));
  }

  /// What [#read] reads.
  String fileText() {
    var text = new StringJoiner("\n", "", "\n").add(secret.hex());
    if (restored) {
      text.add(RESTORED);
    }
    ring.lines(secret).forEach(text::add);
    return text.toString();
  }

  /// The one that signs, this cluster's others, and then those of the clusters that it was restored
  /// from.
  public List<ReceiptKey> receiptKeys() {
    KeyRing now = ring;
    Stream<ReceiptKey> own =
        now.signingFirst().stream()
            .map(it ->
                new ReceiptKey(
                    issuer(), checksumKey(), HexFormat.of().formatHex(it.forPurpose("receipts"))));
    return Stream.concat(own, now.earlierReceiptKeys().stream()).distinct().toList();
  }

  /// 32 bytes that are the same on every node for good, and differ for each `purpose`.
  public byte[] keyFor(String purpose) {
    return secret.forPurpose(purpose);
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
