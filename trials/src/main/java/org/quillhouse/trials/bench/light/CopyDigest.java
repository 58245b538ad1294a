package org.quillhouse.trials.bench.light;

import org.quillhouse.text.Checksum;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Which steps a copy of a story has, and the checksum of their contents.
public record CopyDigest(Version version, long checksum) {
  static final Checksum CHECKSUM = new Checksum(0);

  /// What a copy with `version` must have, by a real history that covers it. O(steps).
  public static CopyDigest of(History history, Version version) {
    return new CopyDigest(
        version,
        version.stream()
            .flatMap(author -> history.editsOf(author.getKey(), 0, author.getValue()).stream())
            .mapToLong(CHECKSUM::of)
            .sum());
  }
}
