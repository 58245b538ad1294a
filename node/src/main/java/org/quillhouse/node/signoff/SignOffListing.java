package org.quillhouse.node.signoff;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.WireItem;
import org.quillhouse.sync.Shards;

/// A story's sign-offs and items, or only those that have changed since an earlier listing.
/// Everybody in a live story asks after each sign-off, so that must not cost the whole list.
///
/// The cursor has the number of sign-offs that the node had, a hash of their ids, and its time. A
/// node whose first so many are others, since it got them in another order, lists everything.
///
/// @param partial whether all that is left out is as it was in the earlier listing
record SignOffListing(
    Instant now,
    List<SignOffs.Summary> signOffs,
    List<WireItem> items,
    String cursor,
    boolean partial) {
  private static final Pattern CURSOR = Pattern.compile("(\\d{1,9})\\.(\\w+)\\.(\\d{1,15})");

  /// @param after the cursor of an earlier listing, from any node, or anything else for a whole one
  static SignOffListing of(SignOffs signOffs, String after, Instant now) {
    List<String> ids = signOffs.idsAsSaved();
    String cursor = ids.size() + "." + hashOf(ids) + "." + now.toEpochMilli();
    Matcher earlier = CURSOR.matcher(after);
    if (earlier.matches()) {
      int known = Integer.parseInt(earlier.group(1));
      if (known <= ids.size() && hashOf(ids.subList(0, known)).equals(earlier.group(2))) {
        Set<String> changed = signOffs.withRelatives(ids.subList(known, ids.size()));
        Instant then = Instant.ofEpochMilli(Long.parseLong(earlier.group(3)));
        return new SignOffListing(
            now,
            signOffs.summaries(changed),
            signOffs.itemsChanged(changed, then, now),
            cursor,
            true);
      }
    }
    return new SignOffListing(now, signOffs.summaries(), signOffs.items(now), cursor, false);
  }

  private static String hashOf(List<String> ids) {
    return Long.toHexString(ids.stream().mapToLong(Shards::hash).sum());
  }
}
