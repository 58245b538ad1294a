package org.quillhouse.node.signoff.item;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.TextHash;

/// Says which words of a story were approved. The [SignedTextStore] holds them.
///
/// @param version as a `VersionedText` spells it, or [#shortened]
/// @param from in code points of the text at that version
/// @param htmlSha256 of the words' HTML. A record has it only if they are formatted.
/// @param htmlLength in UTF-16 units. The node works it out.
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SignedText(
    @JsonProperty(required = true) String version,
    @JsonProperty(required = true) int from,
    @JsonProperty(required = true) int to,
    @JsonProperty(required = true) String sha256,
    @Nullable String htmlSha256,
    @Nullable Integer htmlLength) {
  private static final int LONG_VERSION_LENGTH = 2_048;
  private static final String HASHED = "sha256:";

  public static SignedText plain(String version, int from, int to, String sha256) {
    return new SignedText(version, from, to, sha256, null, null);
  }

  /// @param html null if the words have no formatting
  public SignedText withHtml(@Nullable String html) {
    return html == null
        ? plain(version, from, to, sha256)
        : new SignedText(version, from, to, sha256, sha256Of(html), html.length());
  }

  /// A version of many authors is replaced by its hash, since several copies are kept for good.
  public SignedText shortened() {
    return version.length() <= LONG_VERSION_LENGTH ? this : hashed();
  }

  SignedText hashed() {
    return version.startsWith(HASHED) && version.length() <= LONG_VERSION_LENGTH
        ? this
        : new SignedText(HASHED + sha256Of(version), from, to, sha256, htmlSha256, htmlLength);
  }

  public int length() {
    return to - from;
  }

  public static String sha256Of(String text) {
    return TextHash.sha256(text);
  }
}
