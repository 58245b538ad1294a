package org.quillhouse.node.signoff;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.feed.FeedCursor;

/// Signs the feed's cursors. A cursor says which stories a poll loads, so one that a customer made
/// up could have the homes load hundreds of stories for each request. Any thread may call it.
final class CursorSignatures {
  private static final int SIGNATURE_BYTES = 12;

  private final byte[] key;

  CursorSignatures(ClusterSecret secret) {
    key = secret.keyFor("feed cursors");
  }

  String sign(String cursor) {
    byte[] signature =
        Arrays.copyOf(ClusterSecret.hmac(key, cursor.getBytes(UTF_8)), SIGNATURE_BYTES);
    return cursor + "." + Base64.getUrlEncoder().encodeToString(signature);
  }

  FeedCursor check(String signed) {
    String bare = signed.split("\\.", -1)[0];
    FeedCursor cursor = FeedCursor.parse(bare);
    if (!MessageDigest.isEqual(sign(bare).getBytes(UTF_8), signed.getBytes(UTF_8))) {
      throw new HttpProblem(409, "That cursor is not from this feed. Start again without one.");
    }
    return cursor;
  }
}
