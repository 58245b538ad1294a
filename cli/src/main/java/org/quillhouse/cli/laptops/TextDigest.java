package org.quillhouse.cli.laptops;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Story;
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
    try {
      MessageDigest hash = MessageDigest.getInstance("SHA-256");
      for (int from = 0, length = story.length(); from < length; from += PART_CHARACTERS) {
        hash.update(story.text(from, Math.min(length, from + PART_CHARACTERS)).getBytes(UTF_8));
      }
      return HexFormat.of().formatHex(hash.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
