package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.text.edit.Preconditions;

/// The keys behind tokens, nodes' proofs, ZooKeeper's passwords and receipts. All are accepted and
/// one signs, so a key can be replaced while the cluster runs. At first the only one is the
/// [ClusterSecret] itself.
///
/// @param keys oldest first
/// @param customersKeys those of the cluster before a restore, good only for customers' tokens
/// @param earlierReceiptKeys those of the clusters that this one was restored from
/// @param dropped the ids of the keys that it has had, and that open nothing any more
public record KeyRing(
    List<Key> keys,
    Key signing,
    List<Key> customersKeys,
    List<ReceiptKey> earlierReceiptKeys,
    List<String> dropped) {
  private static final String DROPPED = "dropped ";
  private static final String ACCEPTS = "accepts ";
  private static final String SIGNS = "signs ";
  private static final String CUSTOMERS = "customers ";

  /// 32 random bytes.
  public record Key(String hex) {
    static final int BYTES = 32;

    public Key {
      Preconditions.checkArgument(
          hex.matches("[0-9a-f]{" + 2 * BYTES + "}"), "a key is 64 hex digits");
    }

    static Key generate() {
      var bytes = new byte[BYTES];
      new SecureRandom().nextBytes(bytes);
      return new Key(HexFormat.of().formatHex(bytes));
    }

    /// 32 bytes that differ for each `purpose`, so that nothing signed for one is good for another.
    public byte[] forPurpose(String purpose) {
      return ClusterSecret.hmac(HexFormat.of().parseHex(hex), purpose.getBytes(UTF_8));
    }

    /// Eight hex digits, which are no secret.
    public String id() {
      return HexFormat.of().formatHex(forPurpose("id"), 0, Integer.BYTES);
    }

    @Override
    public String toString() {
      return id();
    }
  }

  public KeyRing {
    keys = List.copyOf(keys);
    customersKeys = List.copyOf(customersKeys);
    earlierReceiptKeys = List.copyOf(earlierReceiptKeys);
    dropped = dropped.stream().sorted().distinct().toList();
    Preconditions.checkArgument(dropped.stream().allMatch(KeyRing::isId), "an id is 8 hex digits");
  }

  public static boolean isId(String text) {
    return text.matches("[0-9a-f]{8}");
  }

  static KeyRing of(Key only) {
    return new KeyRing(List.of(only), only, List.of(), List.of(), List.of());
  }

  /// @param secret the only key if no line names one
  /// @throws IllegalArgumentException if [#lines] could not have given these
  static KeyRing parse(List<String> lines, Key secret) {
    var keys = new ArrayList<Key>();
    var signing = new ArrayList<Key>();
    var customers = new ArrayList<Key>();
    var receipts = new ArrayList<ReceiptKey>();
    var dropped = new ArrayList<String>();
    for (String line : lines) {
      if (line.startsWith(SIGNS)) {
        signing.add(new Key(line.substring(SIGNS.length())));
        keys.add(signing.getLast());
      } else if (line.startsWith(ACCEPTS)) {
        keys.add(new Key(line.substring(ACCEPTS.length())));
      } else if (line.startsWith(CUSTOMERS)) {
        customers.add(new Key(line.substring(CUSTOMERS.length())));
      } else if (line.startsWith(DROPPED)) {
        dropped.add(line.substring(DROPPED.length()));
      } else {
        receipts.add(ReceiptKey.parse(line));
      }
    }
    if (keys.isEmpty()) {
      return new KeyRing(List.of(secret), secret, customers, receipts, dropped);
    }
    Preconditions.checkArgument(signing.size() == 1, "exactly one key must sign");
    return new KeyRing(keys, signing.getFirst(), customers, receipts, dropped);
  }

  List<String> lines(Key secret) {
    var lines = new ArrayList<String>();
    earlierReceiptKeys.forEach(it -> lines.add(it.spelled()));
    dropped.forEach(it -> lines.add(DROPPED + it));
    customersKeys.forEach(it -> lines.add(CUSTOMERS + it.hex()));
    if (!keys.equals(List.of(secret))) {
      keys.forEach(it -> lines.add((it.equals(signing) ? SIGNS : ACCEPTS) + it.hex()));
    }
    return lines;
  }

  public Key newest() {
    return keys.getLast();
  }

  public List<Key> signingFirst() {
    return Stream.concat(Stream.of(signing), keys.stream()).distinct().toList();
  }

  /// Of every key that opens anything, oldest first.
  public List<String> ids() {
    return Stream.concat(customersKeys.stream(), keys.stream()).map(Key::id).toList();
  }

  public KeyRing withNewKey() {
    return new KeyRing(
        Stream.concat(keys.stream(), Stream.of(Key.generate())).toList(),
        signing,
        customersKeys,
        earlierReceiptKeys,
        dropped);
  }

  public KeyRing signingWithNewest() {
    return new KeyRing(keys, newest(), customersKeys, earlierReceiptKeys, dropped);
  }

  public KeyRing withOnlyNewest() {
    return without(ids().stream().filter(it -> !it.equals(newest().id())).toList(), newest());
  }

  /// Whoever had an old key also had those of earlier clusters, so these go with it.
  ///
  /// @param spare is its only key if no other is left
  KeyRing without(Collection<String> ids, Key spare) {
    List<String> going = ids().stream().filter(ids::contains).toList();
    if (going.isEmpty()) {
      return this;
    }
    List<Key> kept = keys.stream().filter(it -> !going.contains(it.id())).toList();
    List<Key> left = kept.isEmpty() ? List.of(spare) : kept;
    return new KeyRing(
        left,
        left.contains(signing) ? signing : left.getLast(),
        List.of(),
        List.of(),
        Stream.concat(dropped.stream(), going.stream()).toList());
  }
}
