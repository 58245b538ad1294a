package org.quillhouse.node.signoff.item;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.quillhouse.node.config.TextHash;

/// Says which words of a story were approved. The [SignedTextStore] holds them.
///
/// @param version as a `VersionedText` spells it, or [#shortened]
/// @param from in code points of the text at that version
public record SignedText(
    @JsonProperty(required = true) String version,
    @JsonProperty(required = true) int from,
    @JsonProperty(required = true) int to,
    @JsonProperty(required = true) String sha256) {
  private static final int LONG_VERSION_LENGTH = 2_048;
  private static final String HASHED = "sha256:";

  /// A version of many authors is replaced by its hash, since several copies are kept for good.
  public SignedText shortened() {
    return version.length() <= LONG_VERSION_LENGTH ? this : hashed();
  }

  SignedText hashed() {
    return version.startsWith(HASHED) && version.length() <= LONG_VERSION_LENGTH
        ? this
        : new SignedText(HASHED + sha256Of(version), from, to, sha256);
  }

  public int length() {
    return to - from;
  }

  public static String sha256Of(String text) {
    return TextHash.sha256(text);
  }
}
