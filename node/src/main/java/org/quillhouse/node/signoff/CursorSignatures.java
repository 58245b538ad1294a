package org.quillhouse.node.signoff;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedCursor;

/// Signs the feed's cursors. A cursor says which stories a poll loads, so one that a customer made
/// up could have the homes load hundreds of stories for each request. It also names stories that
/// its reader may not know of, so those that leave through `/api/wire` are encrypted. Any thread
/// may call it.
final class CursorSignatures {
  private static final int SIGNATURE_BYTES = 12;
  private static final Pattern SIGNED = Pattern.compile("([^.]*)((?:[.]-?[0-9]+)?[.]([\\w-]{16}))");
  private static final String DIGITS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

  /// @param rebuild the latest of the [Rebuilds] when the cursor was made
  record Checked(FeedCursor cursor, long rebuild) {}

  private final byte[] key;
  private final SecretKeySpec cipherKey;

  CursorSignatures(ClusterSecret secret) {
    key = secret.keyFor("feed cursors");
    cipherKey = new SecretKeySpec(secret.keyFor("feed cursors' cipher"), "AES");
  }

  String sign(String cursor, long rebuild) {
    return sign(rebuild == Rebuilds.NONE ? cursor : cursor + "." + rebuild);
  }

  private String sign(String cursor) {
    byte[] signature =
        Arrays.copyOf(ClusterSecret.hmac(key, cursor.getBytes(UTF_8)), SIGNATURE_BYTES);
    return cursor + "." + Base64.getUrlEncoder().encodeToString(signature);
  }

  /// Encrypts a signed cursor, or decrypts one, with AES in counter mode from its signature. Each
  /// digit becomes another, since a cursor has no room to grow.
  String crypt(String signed) {
    Matcher parts = SIGNED.matcher(signed);
    if (!parts.matches()) {
      return signed;
    }
    char[] cursor = parts.group(1).toCharArray();
    byte[] stream = keyStream(Base64.getUrlDecoder().decode(parts.group(3)), cursor.length);
    for (int at = 0; at < cursor.length; at++) {
      int digit = DIGITS.indexOf(cursor[at]);
      if (digit >= 0) {
        cursor[at] = DIGITS.charAt((digit ^ stream[at]) & (DIGITS.length() - 1));
      }
    }
    return new String(cursor) + parts.group(2);
  }

  private byte[] keyStream(byte[] signature, int length) {
    try {
      var cipher = Cipher.getInstance("AES/CTR/NoPadding");
      var counter = new IvParameterSpec(Arrays.copyOf(signature, cipher.getBlockSize()));
      cipher.init(Cipher.ENCRYPT_MODE, cipherKey, counter);
      return cipher.doFinal(new byte[length]);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES", e);
    }
  }

  /// For a cursor that an admin vouches for.
  static FeedCursor unchecked(String signed) {
    return FeedCursor.parse(signed.split("\\.", -1)[0]);
  }

  /// @param given encrypted or not
  Checked check(String given, Feed feed) throws InterruptedException, CoreBusyException {
    if (SIGNED.matcher(given).matches()) {
      String[] parts =
          Stream.of(crypt(given), given)
              .filter(this::isSigned)
              .findFirst()
              .orElseThrow(CursorSignatures::notFromThisFeed)
              .split("\\.", -1);
      return new Checked(
          FeedCursor.parse(parts[0]), parts.length == 3 ? Long.parseLong(parts[1]) : Rebuilds.NONE);
    }
    FeedCursor cursor = unchecked(given);
    if (given.contains(".") || !feed.mayBeUnsigned(cursor)) {
      throw notFromThisFeed();
    }
    return new Checked(cursor, Rebuilds.NONE);
  }

  private boolean isSigned(String cursor) {
    String bare = cursor.substring(0, cursor.lastIndexOf('.'));
    return MessageDigest.isEqual(sign(bare).getBytes(UTF_8), cursor.getBytes(UTF_8));
  }

  private static HttpProblem notFromThisFeed() {
    return new HttpProblem(409, "That cursor is not from this feed. Start again without one.");
  }
}
