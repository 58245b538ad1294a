package org.quillhouse.sync.laptop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Reads a token without checking it, for a laptop that starts offline. What it sends, and may do,
/// is decided by the node alone.
final class TokenClaims {
  private static final Pattern ISSUER = Pattern.compile("[{,]\"iss\":\"([0-9a-f]{16})\"");
  private static final Pattern BELOW_EDITOR = Pattern.compile("[{,]\"role\":\"(reader|reporter)\"");

  private TokenClaims() {}

  /// The cluster that made it, whose copies the laptop shows.
  static OptionalLong issuerOf(String token) {
    Matcher issuer = ISSUER.matcher(claimsOf(token));
    return issuer.find()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(issuer.group(1)))
        : OptionalLong.empty();
  }

  static boolean isBelowEditor(String token) {
    return BELOW_EDITOR.matcher(claimsOf(token)).find();
  }

  private static String claimsOf(String token) {
    String[] parts = token.split("\\.", -1);
    try {
      return new String(Base64.getUrlDecoder().decode(parts.length == 3 ? parts[1] : ""), UTF_8);
    } catch (IllegalArgumentException _) {
      return "";
    }
  }
}
