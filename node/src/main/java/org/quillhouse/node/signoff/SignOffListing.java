package org.quillhouse.node.signoff;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireEntry;
import org.quillhouse.node.signoff.item.WireItem;
import org.quillhouse.sync.Shards;

/// A story's sign-offs and items, or only those that have changed since an earlier listing.
/// Everybody in a live story asks after each sign-off, so that must not cost the whole list.
///
/// The cursor has the number of entries that the ledger had, a hash of them, and the time. After a
/// loss of entries the hash differs, and everything is listed.
///
/// @param partial whether all that is left out is as it was in the earlier listing
record SignOffListing(
    Instant now,
    List<SignOffSummary> signOffs,
    List<WireItem> items,
    String cursor,
    boolean partial) {
  private static final Pattern CURSOR = Pattern.compile("(\\d{1,9})\\.(\\w+)\\.(\\d{1,15})");

  /// What a listing is to have, before any sign-off has been decoded for it.
  record Selection(SignOffs signOffs, Set<String> ids, Instant then, boolean partial) {
    long length() {
      return signOffs.lengthOf(ids);
    }

    SignOffListing listAt(Instant now) {
      int count = signOffs.entries().size();
      return new SignOffListing(
          now,
          signOffs.summaries(ids),
          signOffs.itemsChanged(ids, then, now),
          count + "." + hashOf(signOffs, count) + "." + now.toEpochMilli(),
          partial);
    }
  }

  /// @param after the cursor of an earlier listing, from any node, or anything else for a whole one
  static Selection select(SignOffs signOffs, String after) {
    Matcher earlier = CURSOR.matcher(after);
    if (earlier.matches()) {
      int known = Integer.parseInt(earlier.group(1));
      if (known <= signOffs.entries().size() && hashOf(signOffs, known).equals(earlier.group(2))) {
        Instant then = Instant.ofEpochMilli(Long.parseLong(earlier.group(3)));
        return new Selection(signOffs, signOffs.changedFrom(known), then, true);
      }
    }
    return new Selection(signOffs, signOffs.ids(), Instant.EPOCH, false);
  }

  private static String hashOf(SignOffs signOffs, int count) {
    return Long.toHexString(
        signOffs.entries().stream()
            .limit(count)
            .map(entry ->
                switch (entry) {
                  case WireEntry.Taken it -> it.id();
                  case WireEntry.Refused it -> it.key();
                  case WireEntry.Ended it -> it.id() + it.fate();
                  case WireEntry.Gap it -> "gap" + it.item();
                })
            .mapToLong(Shards::hash)
            .sum());
  }
}
