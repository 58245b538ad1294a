package org.quillhouse.node.signoff;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/// Names some words of a story for ever, without holding them: saved edits never change.
///
/// @param version as a [Proof] spells it, or as [LongVersions] shortens that
/// @param from in code points of the text at that version
record Words(
    @JsonProperty(required = true) String version,
    @JsonProperty(required = true) int from,
    @JsonProperty(required = true) int to,
    @JsonProperty(required = true) String sha256) {
  Words at(String version) {
    return new Words(version, from, to, sha256);
  }

  static String sha256Of(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
