package org.quillhouse.node.disk;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DigestCheck;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.text.codec.MalformedException;

/// Tells a wrong `cluster.key` from damage. The key of the stories' digests comes from the secret,
/// so under a wrong one no story matches its digest, and one match proves the secret right.
final class SecretCheck {
  private static final int SAMPLE = 64;

  private SecretCheck() {}

  /// Any secret fits a store that has no stories.
  static boolean fits(Disk.View store, DigestCheck check) {
    List<String> sample = store.read(DiskLayout.allDigestsPrefix(), SecretCheck::sample);
    return sample.isEmpty() || sample.stream().anyMatch(story -> matches(store, check, story));
  }

  private static List<String> sample(Iterator<Disk.Entry> digests) {
    var stories = new ArrayList<String>();
    while (stories.size() < SAMPLE && digests.hasNext()) {
      // These two digests are the same under every key.
      ShardDigests.list(List.of(digests.next()).iterator()).stream()
          .filter(it -> it.digest() != 0 && it.digest() != ShardDigests.OF_DAMAGED)
          .forEach(it -> stories.add(it.story()));
    }
    return stories;
  }

  private static boolean matches(Disk.View store, DigestCheck check, String story) {
    try {
      check.read(store, story, DiskLayout::batches);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }
}
