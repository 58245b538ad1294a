package org.quillhouse.node.signoff;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedCursor;

/// Signs the feed's cursors. A cursor says which stories a poll loads, so one that a customer made
/// up could have the homes load hundreds of stories for each request. Any thread may call it.
final class CursorSignatures {
  private static final int SIGNATURE_BYTES = 12;

  /// @param rebuild the latest of the [Rebuilds] when the cursor was made
  record Checked(FeedCursor cursor, long rebuild) {}

  private final byte[] key;

  CursorSignatures(ClusterSecret secret) {
    key = secret.keyFor("feed cursors");
  }

  String sign(String cursor, long rebuild) {
    return sign(rebuild == Rebuilds.NONE ? cursor : cursor + "." + rebuild);
  }

  private String sign(String cursor) {
    byte[] signature =
        Arrays.copyOf(ClusterSecret.hmac(key, cursor.getBytes(UTF_8)), SIGNATURE_BYTES);
    return cursor + "." + Base64.getUrlEncoder().encodeToString(signature);
  }

  /// For a cursor that an admin vouches for.
  static FeedCursor unchecked(String signed) {
    return FeedCursor.parse(signed.split("\\.", -1)[0]);
  }

  Checked check(String signed, Feed feed) throws InterruptedException, CoreBusyException {
    String[] parts = signed.split("\\.", -1);
    FeedCursor cursor = FeedCursor.parse(parts[0]);
    boolean namesRebuild = parts.length == 3;
    String bare = namesRebuild ? parts[0] + "." + parts[1] : parts[0];
    if (!MessageDigest.isEqual(sign(bare).getBytes(UTF_8), signed.getBytes(UTF_8))
        && !(parts.length == 1 && feed.mayBeUnsigned(cursor))) {
      throw new HttpProblem(409, "That cursor is not from this feed. Start again without one.");
    }
    return new Checked(cursor, namesRebuild ? Long.parseLong(parts[1]) : Rebuilds.NONE);
  }
}
