package org.quillhouse.cli.laptops;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Story;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.text.history.Version;

/// The SHA-256 of a story's text at one version. It is cached by version, since a convergence check
/// polls a thousand laptops again and again.
record TextDigest(Version version, String sha256) {
  /// The text is hashed in parts, so that it is never in memory whole.
  private static final int PART_CHARACTERS = 32 << 10;

  /// @param last an earlier digest of the same story
  static TextDigest of(Story story, @Nullable TextDigest last) {
    Version version = story.version();
    return last != null && last.version.equals(version)
        ? last
        : new TextDigest(version, hash(story));
  }

  private static String hash(Story story) {
    int length = story.length();
    return TextHash.sha256(
        IntStream.iterate(0, from -> from < length, from -> from + PART_CHARACTERS)
            .mapToObj(from -> story.text(from, Math.min(length, from + PART_CHARACTERS))));
  }
}
