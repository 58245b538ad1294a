package org.quillhouse.cli.backup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.quillhouse.node.backup.BackupRoutes.Listing;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;

/// Gathers homes' listings of the same shards, until two are under one placement. Those two name
/// every story with a saved edit (R10).
final class ListingQuorum {
  private final List<Listing> listings = new ArrayList<>();

  Optional<BackupSource.Contents> add(String url, Listing listing) {
    Optional<Listing> other =
        listings.stream()
            .filter(
                it -> it.placement() == listing.placement() && it.rebuild() == listing.rebuild())
            .findFirst();
    listings.add(listing);
    return other.map(it -> new BackupSource.Contents(url, union(listing, it), listing.rebuild()));
  }

  /// In the order of a disk's keys, in which they are cheapest to read and to restore.
  private static List<Wanted> union(Listing one, Listing other) {
    var both = new TreeMap<byte[], Wanted>(Arrays::compareUnsigned);
    one.stories()
        .forEach(it -> both.put(DiskLayout.storyPrefix(it.story()), new Wanted(it.story(), null)));
    var agreed = new HashSet<>(one.stories());
    for (StoryDigest it : other.stories()) {
      both.put(
          DiskLayout.storyPrefix(it.story()),
          new Wanted(it.story(), agreed.contains(it) ? it.digest() : null));
    }
    return List.copyOf(both.values());
  }
}
