package org.quillhouse.sync.laptop;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Reads which cluster made a token, without checking it. So a laptop that starts offline knows
/// which cluster's copies to show. What it sends is decided by the node's `Welcome` alone.
final class TokenIssuer {
  private static final Pattern CLAIM = Pattern.compile("[{,]\"iss\":\"([0-9a-f]{16})\"");

  private TokenIssuer() {}

  static OptionalLong of(String token) {
    String[] parts = token.split("\\.", -1);
    try {
      byte[] claims = Base64.getUrlDecoder().decode(parts.length == 3 ? parts[1] : "");
      Matcher issuer = CLAIM.matcher(new String(claims, StandardCharsets.UTF_8));
      return issuer.find()
          ? OptionalLong.of(HexFormat.fromHexDigitsToLong(issuer.group(1)))
          : OptionalLong.empty();
    } catch (IllegalArgumentException _) {
      return OptionalLong.empty();
    }
  }
}
